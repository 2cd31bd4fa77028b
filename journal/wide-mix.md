# The wide mix

The engine was tuned on Harborline's few queries, and BI tools send many other shapes. [The wide mix](../docs/internals/benchmark.md#the-wide-mix) is there so that speed work can be measured against those too.

## Beside DuckDB and ClickHouse

On `slice`, beside the writes, the mix takes **59 to 70 CPU-ms a query, tuned DuckDB 247 to 272, and tuned ClickHouse 1,251 to 1,592.** DuckDB kept up with about half of the writes. [The manual](../docs/performance.md#beside-clickhouse-and-duckdb) has each shape and run.
[An earlier timing](../results/wide-mix-beside-peers.txt) gave 92 and 94, with other parameters. The difference is mostly `month_end`, which went from 238 and 259 to 30, 37 and 39 with [a join index of its own](joins-at-named-cuts.md).

| against the better peer, by medians | shapes |
| --- | --- |
| four times as cheap, or more | `trend`, `matrix`, `leaders`, `pivot`, `largest`, `strays`, `words` |
| nearly three times | `reach`, `spread` |
| 1.4 times | `overview`, whose [three scans could be one](narrow-windows.md) |
| **1.4 times as dear** | `month_end`. The aim was no slower, so that is **missed** |

[Few groups](few-groups.md) and [narrow windows](narrow-windows.md) say what was changed for them. ClickHouse keeps its answers exact beside writes with `FINAL`, which the frozen copies of `month_end` do not need. That is probably why it is ten times as fast there as on `words`, but it was not profiled.
A shape's 48 queries last a tenth of a second on Cutline, so one merge or collection can show: `leaders` took 120 to 212.

Comparing every answer, where five of a kind had been, found that ClickHouse's `search` gave 0 for a sum of no rows. The script had been tried only on `small`, so its first run on `slice` asked for a join with buyers, which that lacks.
**Not measured:** either mix against 09c368c4 on `slice`, and `month_end` on one node's share of the real size.
Load each build's data with that build: a folder of 09c368c4 has its dates read again after the upgrade, and again at each restart while that column counts as in use, which took a core for minutes.

## One class for every schema

[`WideMix`](../harness/src/main/java/io/cutline/harness/workload/WideMix.java) spells ten shapes for any schema that joins facts to dimensions. So Harborline, `rides`, `helpdesk` and `bank` share them.
Only DuckDB checks their answers, so they cannot yet be checked on `full`.

## What went wrong

- **Rounding.** A first version rounded a mean with `round()`, and one `spread` answer on `rides` differed from DuckDB's. Presumably that was because PostgreSQL rounds a double's half to even, and DuckDB away from zero.
  The rows were not kept, so this is unconfirmed. The query now uses `floor`, and the audit prints both answers.
- **The tests' rates.** They first offered 15 to 20 joins a second. Cold nodes on shared cores answered those in up to 1.8 s, near the 2 s at which they refuse. So before the tests landed, their rates were set to 4 and 6.

## A first timing, which failed

We tried 79faffc7 on `standard`, at 10 joins a second beside 20,000 writes, and then each shape alone ([the commands](../results/wide-mix.txt)). We expected 125 s a run, and both runs were stopped at a limit of 170 s.
The host withheld 2,499 and 2,057 CPU-seconds from them, more than it gave, so their timings would have been of no use. That is probably why they were late, but a slow shape or a slow check is not ruled out.
The script printed only at its end, so we have no verdict on their answers either. Next time, print each step's lines as it ends.
