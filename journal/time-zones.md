# Time zones

**Today a `date` field is a `timestamptz`.** It began as a `timestamp` with special rules, which "Which timestamps are UTC" and "Parameters" describe, and ba9da66c has.
[The last section](#the-special-rules-were-wrong) says why they went.

## The problem

The only zone was UTC. `SET TIME ZONE` refused any other, but a zone sent at connection was dropped, because pgjdbc sends its
JVM's unasked and refusing it would have locked most Java programs out. An outside check found the result: with
`PGTZ=Europe/Berlin`, `'2001-01-01 12:00'::timestamptz` was noon in UTC, with no error.

Doing just what PostgreSQL does would have been wrong too. A `date` field has the type `timestamp`, and PostgreSQL takes a
`timestamp` for local time when it meets a `timestamptz`. So `at > now() - interval '1 hour'` would select other documents
for a JVM in Berlin than for one in New York.

The options below were weighed by reasoning. Only the chosen ones were built, and nothing here was timed.

## How the zone reaches other nodes

| option | for | against |
| --- | --- | --- |
| A field of each fragment, passed to the evaluator | one plan for all zones | every evaluator, shard filter and cache must remember it, and one that forgets is silently wrong |
| A hidden parameter, as `now()` is | one plan for all zones | sessions in UTC pay for it too, and literals can no longer be read, and refused, while binding |
| **A literal argument of each call that needs it** | the expression says all that it means, so the key of a kept answer, which is the encoded plan, needed no change | such a query has a plan for each zone, and a prepared statement is planned again after `SET TIME ZONE` |

In UTC no argument is added, and the golden plans did not change. At first every plan's key held the zone, which failed the test that
sessions share plans, since its two are in different zones. Now only a plan that used the zone has it in its key.

## Which timestamps are UTC

1. **All of them.** One line of code, but `localtimestamp = now()` is false in Berlin, and queries that name no index differ from PostgreSQL's.
2. **Those whose expression reads a column.** Wrong for `VALUES`, and for a local time that passes through a subquery.
3. **A type of its own for fields.** Exact, but every signature, vector and codec would gain a case for a fact that only the binder needs.
4. **The binder follows where each `timestamp` came from** (`Instants`). Chosen. A column that it has not been told about counts as a field's.

A field's cast to `timestamptz` is the same relabelling as before, so a comparison still reaches the shards as a range.

## Parameters

pgjdbc's `setTimestamp` sends `2024-07-01 14:00:00+02` with no type. Beside a field it is inferred to be a `timestamp`, and PostgreSQL
drops the offset. That would select other documents in each zone.

- Inferring `timestamptz` would mend that, but a parameter without an offset would then move with the session's zone, where the same literal does not.
- Heeding the offset only for parameters that the client left untyped looked safest. But pgjdbc may declare the type that it was told by an earlier
  Describe, so the meaning could change between runs.
- **Chosen:** the type stays `timestamp`, and an offset counts if the parameter meets a field and has a time of day. `setDate` sends
  `2024-07-01 +02`, which names a day. I expected a `LocalDateTime` to be sent with an offset too, which would have ruled this out. In 42.7.13 and 42.7.15 it is not. Older drivers were not checked.

The price: `getTimestamp` without a calendar reads a field's digits as local time, and in PostgreSQL the dropped offset cancels
that mistake when the value is sent back. Here it does not. No server can make both right while the type is `timestamp`, and we chose
the instant. A quoted literal still drops its offset, as in PostgreSQL.

## Details that are easy to get wrong

- A skipped local time takes the offset from before the change, and a repeated one the offset from after it. `java.time` takes the earlier
  offset for both, so `Zone` uses the JDK only to ask for the offset at an instant.
- `CET` is a region with summer time in `SET TIME ZONE`, and a fixed offset in `AT TIME ZONE`. A session's is written `:CET` in expressions.
- `SET TIME ZONE '+5'` is east, and `'+05:00'` is west.
- The other settings sent at connection were already honoured or refused. But whatever in `options` was not `-c name=value` was skipped, such as `-e`, which puts the day first. It is now refused.

## Evidence

`TimeZonesTest`, the random calls in `America/St_Johns` and a test with psql were run against the build before this change, where 15 of 19
tests in those classes failed. With it they found no difference from PostgreSQL 15.

## The special rules were wrong

**How it showed.** `date_trunc('month', at) = date_trunc('month', now())` found no rows in Berlin. The field was truncated in UTC and `now()` in the session's zone, so the two
never met. pgjdbc always sends its zone, so every Java program outside UTC got 0 for "this month's orders". `repro/guards/this_month_is_empty_outside_utc.py` shows it.

**Why no test saw it.** `TimeZonesTest` rewrote each use of a field for PostgreSQL, to `at AT TIME ZONE 'UTC'`. It checked that the rules were kept, and could not tell that they were bad.
The random joins ran only in UTC.

**The wrong guess** was to take the field's type as given. All four options above kept `timestamp`.

| option | against |
| --- | --- |
| Truncate a field in the session's zone, and keep `timestamp` | a third special rule. `at::date` would differ from the day that `at` shows, and drivers would still misread it |
| Refuse a field beside a `timestamptz` outside UTC | refuses `at > now() - interval '1 hour'` for most Java programs |
| **Make it a `timestamptz`** | programs see another type, and a field of bare days shows the day before west of Greenwich, as it would in PostgreSQL |

Only the last was built. It deleted `Instants`, the reading of parameters by what they meet, and the two kinds of `timestamp` in JSON. Stored values are the same microseconds.

**What had to follow.** Sessions outside UTC now take the paths with a zone for every field, and those had been slow or missing.

- A `date` or `timestamp` beside a field is cast, and not the field. The cast folds when parameters are bound, so shards still get a range.
- `ByPeriod` evaluated `date_trunc`, `extract` and `::date` once for each day of a batch, but only in UTC. It groups by the local day.
- A comparison of `at::timestamp` or `at AT TIME ZONE z` gets a rough range first, as `at::date` did. For a region its slack is 2 days, from 15.
- The wire's fast text for timestamps knew only UTC.
- An untyped literal or parameter no longer makes a plan depend on the zone, since it is read at each run. A typed `timestamp '...'` does.

**Evidence.** PostgreSQL's twin tables have `timestamptz` columns, and both get the same text in seven zones. The random joins and the repeated queries, which reach views, run every other query in `America/St_Johns`.

**Cost.** `sum` over a million documents of one year, in two shards on one node with 4 cores of a busy machine, in Berlin, with the cache off. Medians in ms, from one run each.
The later build also has the new engine, so this shows what became slower, and not what this change gained.

| | ba9da66c | after |
| --- | ---: | ---: |
| `at >=` an untyped literal, a `date`, a `timestamp`, a `timestamptz` (1% of the rows) | 6.8, 5.9, 6.2, 5.9 | 4.3, 4.5, 3.6, 3.0 |
| `at::timestamp >=` | 6.3 | 6.3 |
| `at::date =` | 45 | 4.5 |
| `GROUP BY date_trunc('day', at)` | 107 | 77 |
| `GROUP BY date_trunc('hour', at)` | 101 | 228 |

The last looked up the zone's offset twice for each row. It does so once since, which was not timed. In UTC it took 113.

## The newer features

`repro/fixed/days_outside_utc_in_every_feature.py` counts the documents of local days, weeks and months in eight zones, against Python's `zoneinfo`. SQL was right everywhere: in joins, views, nested tables and late fields, at a named cut and after a restore.
A search's `lte` or `gt` of a day was off where the clocks skip midnight, as in Santiago: 192 documents for 184. It added a day to the day's start, which there is 01:00. It takes the next day's start (`DateTextTest`).
