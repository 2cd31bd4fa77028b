# Workloads written without reading the engine

## The problem

On a dashboard workload from outside, of `standard`'s size and rate, the warm p99 was 284 ms against Harborline's 30. We could not repeat that: `rides` ran on Cutline alone, with
no faults and at one shape of shards, and we had no TPC-H at all. So [`helpdesk`](../harness/README.md#other-schemas) was written from the public interface only, by asking what such a company's
pages would show, and which indexes its PostgreSQL would have.

## Choices

- **A workload is a Java class of declarations.** A file format would need a language for values, since a message must know its ticket's tenant and agent. Lambdas are that
  language already. No file format was built. `rides` moved onto the same mechanism, with the same distributions but other draws, so its earlier figures are for slightly different data.
- **The data has its own clock.** Harborline's new orders all pass every filter on time, so a long run drifts. Here the writes advance a clock, which inserts rows, writes them again
  at set ages, and deletes the oldest. Random updates alone would leave most new tickets open for ever. `FeedTest` fails without the writes at set ages.
- **Answers are checked at one cut after the run.** Harborline's replay of the write history is tied to its three indices, and was not generalised. So this check would not notice a lost write.
- **PostgreSQL gets what its users would give it:** composite and partial indexes for these very queries, a pool, and one round trip for a bulk. It has no standby, which is in its favour.

## The first results

These are single runs on virtual machines of 8 cores, of which the servers had 6, at commit 48d38fed with a few later changes. Cutline had no replicas. The two engines ran on different
machines, whose speeds may differ. Times are milliseconds. Three runs were checked, with 110 answers each, and none was wrong.

| `helpdesk` | joins/s offered | writes/s | p50 | p99 | cores |
| --- | --- | --- | --- | --- | --- |
| PostgreSQL | 300 | 20,000 | 1.8 | 54 | 2.2 |
| 3 nodes, 200 shards | 300 | 20,000 | half were refused | | 5.9 |
| the same | 40 | 20,000 | 24 | 232 | 5.0 |
| the same, untrained | 0 | 20,000 | | | 4.4 |
| the same, untrained | 300 | 0 | 4.1 | 12 | 2.0 |
| PostgreSQL, 14 million rows | 300 | 20,000 | 2.0 | 156 | 3.3 |
| 1 node, the same rows in one shard for each index | 300 | 20,000 | 2.9 | 45 | 2.9 |

The first guess, from which queries were refused most, was that the correlated subquery and the five-way join had bad plans. That was wrong. With no writes, no query had a p99 over 19 ms.
What costs is small bulks over many shards: 220 µs of CPU for a document, before any replica. With one shard for each index, the same writes and the joins together took less.
Each run at 300 joins a second also began with 10 seconds or more in which queries were refused.

TPC-H at scale 1, on one node and three cores of a shared machine, so only a hint: the geometric mean was 0.22 of PostgreSQL's time and 1.9 times DuckDB's. All answers agreed. Furthest from
DuckDB were queries 1 (6.6 times), 18 (5.7) and 9 (4.1).

## On the reference set-up, and the unseen one

The second workload, `bank`, was kept out of the repository until the work on join order, groupings and cliffs had landed. [Its first run](../results/other-schemas.txt) had a p99 of 36 ms, against PostgreSQL's 40. `helpdesk` had 21, against 46.
So both are under the aim of 50 ms, and neither is near a third of PostgreSQL's. Nothing was changed afterwards.

These queries mostly touch a few hundred rows, through indexes made for them. PostgreSQL answers those in 1 to 2 ms, in a fifth of the cores, and its p99 is set by one or two heavier kinds. Ours take 5 to 12 ms whatever they touch. On one node the
same queries take 2 to 5 ms, so most of that is the rounds between nodes, one for each index. [Small bulks](compiled-ahead.md#small-bulks) became cheaper on the way.
