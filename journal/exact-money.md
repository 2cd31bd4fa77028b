# Exact money

**The problem.** A `scaled_float` was a double. One sum gave 11418874683.230066 and then …230032, and the exact cast took 1.2 s against 37 ms, since a `numeric` is a `BigDecimal` for each row.

| option | |
| --- | --- |
| A `numeric` column in the shard | Codes, postings, projections, key filters and views would each need a case for it. Not built. |
| A new SQL type with a scale | Every function, cast and protocol would. Not built. |
| **A `bigint` of units, which the binder wraps in `DECIMAL(units, scale)`** | Chosen. Nothing below the planner knows of money. |

Three steps then take the wrapper out of the rows' way. `Narrowing` moves a comparison's constant into units. `LateDecimals` lifts the wrapper above joins, groups, `sum`, `min`, `max` and sorts, so those have the very plan that a `long` has.
A sum of bigints already had 128 bits. What is left, such as `qty * price`, is computed on longs by `FixedPoint`. Rewriting it in the plan would have turned a large product into an error, so a batch that overflows is computed again as numerics.

| 6 million rows, ms | `long` | money |
| --- | ---: | ---: |
| `sum(qty * x)`, at first | 75.5 | 95.5 |
| without asking each row whether it is NULL | 72.7 | 87.6 |

The first timings showed a filter on money a third slower than one on a `long`, with the same plan. That was the machine. Timed in turns, [they are equal](nested-tables.md#nested-tables-and-money-timed).
`coalesce(price, 0)`, `CASE` and division still box each row: PostgreSQL keeps a scale for each value there, and so do we.

## What was already stored

Format 5 has doubles under the same Lucene name. I assumed that a column's digest covers its SQL type, so that the mapping's history would send those rows to their sources by itself. It covers only the field's type and options, which had not changed:
**the bits of a double would have been read as cents.** A failure elsewhere, with the same cause, showed that before any such folder was opened. The digest now says `units`. A folder written by 886b2548, with rows in a segment and in the log,
then gave the same values and sources, after more writes and a restart too.

Such a field keeps its verdicts and its rounding, by which `1.005` is 1.00, since its log must replay as it ran. New fields have the option `DECIMAL`, and go by the digits.
At first the mapping did not show the difference. A restore so made a new field of an old one: `1.005` became 1.01, and a value at the very edge was refused. The comparison with the backup goes by sources, and could not notice. Hence `"round_by_digits": false`.

A backup of format 2 was written before that option, and OpenSearch's mappings never have it, so `restore` and `import` add it. Negative halves had moved too: -0.125 was -0.12, and became -0.13.
Backups of ba9da66c have no such field, and get `"coerce": false`, which is how that build read every value.

With 25 million lines, `sum(qty * price)` took 1.23 and 1.33 times a `long`'s, over HTTP and `psql`. A `long` was summed by runs of one group, and decimals by rows. By runs they took 0.96 to 1.18 times.
