# Leads on wrong answers in SQL and searches

**Found by** models' independent tests of fd08bf64 and of its fixes, which had no time for them. Each was then staged beside PostgreSQL 15 or OpenSearch 3.9, unless it says "read".

## Fixed

| how it showed | cause and fix | test |
| --- | --- | --- |
| `?_source=false` overruled a document's own filter in an `_mget` | It shared a search's rule. It is now only the default. | `SearchTest` |
| A sort by an array of booleans got 400 | SQL has no `max` of those. It takes `bool_or`. | `SearchMeanings` |
| `terms` of 65,000 days got "no parameter $65536" | Each took two parameters. Periods of one length now share a list. | `SearchTest` |
| `_count` without a query ignored `statement_timeout` | It had no session. It now waits in one. | `SilentShardTest` |
| `' true '::json #>> '{}'` lost its first space | The scalar was parsed again. | `types.sql` |
| A whole bulk could get 400 if another writer had just brought `x` for its `x.y` | Read, and not staged. Only a field of the same name was taken from the groups' logs, and now any that clashes is. | `HeldMappingsTest` |

Others have entries of their own: [transactions](214-fields-and-views-in-a-transaction.md), [hours in Kolkata and a quoted `null_value`](buckets-unlike-opensearchs.md), and [rare times](114-settings-taken-and-ignored.md).
A `FULL JOIN` with `OR` and `<> ANY` took 0.4 s after the fix of [K41](k41-joins-try-every-pair.md).
By their code, a prepared `DECLARE` or `COPY` beside a new field, and Parquet's days of 1582 and binary keys, had been mended already.

## Not changed

| lead | why |
| --- | --- |
| `c-*,-ALIAS` and `c-a,c-b,-c-*` take away indices that OpenSearch keeps | It ignores the minus there. In 36 requests Cutline never read more than it. To copy that would delete what programs now spare, which was [bug 184](184-names-at-a-named-cut.md). The manual lists it. |
| psql cuts a keyword short at U+0000 | HTTP gives it whole, and the cut is made in C. To refuse it would fail other clients. |
| A cycle of views through a former alias gives 42P17 when read | Read. PostgreSQL also takes a cycle, and fails the reader so. |
| 32 array keys with `search_after` get 54001 | A clear refusal, though the manual does not give this limit. |
| A recursion of 25,000 rounds, each with a scan, passed a timeout of 10 s | It is slow, and each round keeps 16 KB. PostgreSQL took 0.1 s. |
| Keys of grouping sets under `NOT`, `RANGE` frames at a change of the clocks, sums of doubles, `n::regtype` grouped by `n::oid` (K20) | The manual lists them. Only the last was staged again: it gives the rows of `GROUP BY n`, where PostgreSQL refuses. That was [fixed later](k20-casts-to-objects-as-keys.md). |
