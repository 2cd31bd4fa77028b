# Settings were taken and ignored, and rare statements differed

Found by a model's independent test of the SQL of fd08bf64.

**How it showed.** In `locale_settings_are_ignored.py`, `to_char` wrote 1,234.50 under a German `lc_numeric`. `small_sql_differences.py` has three statements.

**The cause.** One pattern of names, such as `lc_.+`, passed every value.

**The fix.** A name is passed whole only if PostgreSQL has it and no value could matter, and `Settings` says why for each. The locales, the two timeouts that would
end a session, and `replication` take only the values that describe what happens anyway. Others get 0A000. `transaction_timeout` is unknown, as in PostgreSQL 15.
A read-only session can no longer change users, and `DISCARD ALL` must come by itself (K20).

| statement | outcome |
| --- | --- |
| A subquery as a frame's offset | 0A000, in place of an error that blamed the statement |
| `'  {}'::json #> '{}'` | Loses its spaces as in PostgreSQL, which keeps those before a scalar. The first try dropped those too |
| `right('crate', -2147483648)` | No bug. PostgreSQL 15.18 gives `crate` too, and the script expected an empty text |
| `(orders CROSS JOIN unnest(tags) t) j GROUP BY _id` | 42803. `_id` had passed for the key of the whole join |
| `timestamptz '1996-10-27 01:59:59.9999996 Europe/Berlin'` | Was an hour off, since it was rounded before its offset was found. `times.sql` has it |
| `to_date('  ', 'YYYY')` | 22007, in place of 1 BC |
| Two objects joined by `\|\|` (K20) | Was an error already |
| A top-N by a sum skips a group that would overflow (K20) | Read, and not staged. It takes only sums of integers, which overflow after 4 billion rows in one group |
| `n::regtype` grouped by `n::oid` (K20) | [Fixed later](k20-casts-to-objects-as-keys.md) |

**The tests.** `SessionTest.aValueThatWouldBeIgnoredIsRefused` and the two after it, and the last cases of `windows.sql`, `types.sql` and the golden `errors.txt`.

**The cost.** A client that sets one of those values, also as it connects, is refused. No format changed.
