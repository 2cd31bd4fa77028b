# Few groups, many rows

## The problem

[The wide mix](wide-mix.md) had never been timed. On `slice` its joins already went by classes or numbers, and the time was in what came after: a hash and a comparison for each row to find one of 250 groups,
three hash tables for a distinct count, a radix sort with positions for a median, and 35 ns a row for the plain scan under `NOT IN`.

Figures are CPU-ms a query of the threads that run queries, on one untrained node with three cores and all of `slice`, with no writes. Each is the mean over the five kinds of filter, of two queries each, in the better of two rounds.
The machine's load was 60 to 150, which about doubles them, so trust no difference under a fifth. Every answer's digest was the same at each step. [The timings on a quiet machine](wide-mix.md) are apart.

| each step adds to the one before | `trend` | `matrix` | `pivot` | `spread` | `reach` | `strays` | `leaders` |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| e3577a30 | 56 | 52 | 90 | 145 | 665 | 419 | 197 |
| the grid, shared counts, numbers sorted in place, filters by blocks, and a sieve for labels | 47 | 40 | 64 | 60 | not run | 236 | 112 |
| distinct integers as sets, and distinct keys by a semi join | | | | | 157 | | |
| periods before the join, and totals by stretch | 50 | 41 | 52 | 64 | 155 | 63 | 112 |

The second line is several changes, which mostly serve different columns: `trend` and `matrix` show the grid with the shared counts, `spread` mostly the sort, and `leaders` the sieve. The first `leaders` still read some names from segments, so it overstates that gain.
The two changes of the third line were not timed apart.

## The roofline

A row of `matrix` is two packed codes to read and two totals to add: about 2 ns. A query has about a million such rows, among four million that are tested. So 5 ms would be the limit on a quiet core, and we are at about four times that.

## What was built

- **A grid** ([`GroupGrid`](../exec/src/main/java/io/cutline/exec/operator/GroupGrid.java)) gives each column's values small places, and looks the group up in an array. It is only a cache in front of the hash table, so it may give up at any row, and no spill or merge knows of it.
- **Shared counts** (`FewGroups`). Each call counted its own rows, and a row that adds to the same total as the one before waits for that store. It was 27% of a plain scan. A batch is now counted once, into four lanes.
- **Distinct integers** are grouped by all but their lowest 16 bits, with a set of those for each group (`DistinctOffsets`). A million pairs of category and buyer become a thousand groups.
- **Distinct values of the smaller side** need only a semi join (`OneSidedJoin`), and a semi join now fetches the values of only the members that it keeps.
- **Totals by stretch** (`SliceTotals`). A segment keeps the counts and sums of each 4,096 rows by one column of few values. Where most of a stretch passes, a scan takes those and subtracts the rows that fail or have ended.
  They depend on no literal, never change, and are made by the first scan that needs each. That serves any such total of one index, and not only `NOT IN`.
- **`IS NOT NULL`** on a key of many values built its codes, for 4 s. It now reads only which rows have a value: the first `strays` took 0.65 s.

| for a distinct count | verdict |
| --- | --- |
| one set for each group | Fastest, but one group could outgrow memory, and could not spill. Not built |
| a row for each word of a bitmap, joined by `bit_or` | Needs no new aggregate. By arithmetic it leaves as many rows as it was given: 50 categories have a million words. Not built |
| **a set for each 65,536 values** | No state has over 8 kB, so it spills and merges as any other. Up to four values stay in one long, so scattered ones need no object, and the planner need not know how they lie |

**A wrong guess.** I expected the grid to halve `trend` and `matrix`. Grouping was a fifth of them. The rest is the join index listing and reading rows, and for a range of `employees`, looking up each number.

**A bug that our cases missed.** The start of a negative `smallint`'s stretch is no `smallint`, so its distinct count failed with 22003 where the column had NULLs. A comparison with 09c368c4 on extreme values found it. The value is now widened first.

## Checks

Five bugs were put in by hand, and a test failed for each: failing rows that are not subtracted, a bitmap that replaces another, no test for overflow, cells that outlive their axis's meaning, and a window that ignores the excepted keys.
The wide mixes of `rides`, `bank` and `helpdesk`, at 0.3 of their size and beside writes, each gave 100 answers that DuckDB confirmed. They were not timed.

On TPC-H at scale 1, one node on three busy cores then took 0.89 of DuckDB's time by the geometric mean, in one run. The build before was not run beside it, so that is no gain of these changes. q1, q10, q13, q18 and q21 still take 2.5 to 3.7 times as long.

## What is left

- A median still sends every value to the coordinator, as arrays. At the real size that is 30 million values for a country. Two rounds, of which the first finds bounds, would mend it.
- A distinct count of text still spells every value. It is half of what is left of `reach`. Workers know which members share a key, and could say so in place of the text.
- `leaders` fetches every member's name, to hash it.
- Totals by stretch serve ranges and tests for NULL, and no list or `match`.
