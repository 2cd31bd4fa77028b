# The wide mix

The engine was tuned on Harborline's few queries, and BI tools send many other shapes. [The wide mix](../docs/internals/benchmark.md#the-wide-mix) is there so that speed work can be measured against those too.

## Beside DuckDB

On `slice`, beside the writes, the mix took **92 and 94 CPU-ms a query, and tuned DuckDB 257 to 320** while it kept up with half of the writes or less. [The results](../results/wide-mix-beside-peers.txt) have each shape and run, and [the script's page](../harness/scripts/peers/README.md) the method.
A third run of Cutline ended on a failed bulk, whose reason the harness did not print. It may have been a refusal on full cores.

| against DuckDB | shapes |
| --- | --- |
| four times as cheap, or more | `trend`, `matrix`, `leaders`, `pivot`, `largest`, `strays`, `words` |
| about twice | `reach`, `spread` |
| about level | `overview` |
| **eight times as dear** | `month_end`, which DuckDB reads from a frozen copy. [It has no join index](named-cuts.md#a-join-key-does-not-fit) |

[Few groups](few-groups.md) and [narrow windows](narrow-windows.md) say what was changed for them. DuckDB has no index of words, which flatters `words`.

**Not measured:** the mix against 09c368c4, ClickHouse on `slice`, and anything at the real size. ClickHouse did not finish its 2,200 queries beside the writes in the 100 s that it was given, so allow it several minutes.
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
