# A REVOKE on a pattern left its views, aliases and nested tables readable

**How it showed.** With `SELECT` on `salaries`, `REVOKE SELECT ON "hr_*"` succeeded and its user still read the view `hr_pay`. So with an alias and a nested table. A `GRANT` on the pattern succeeded and gave none of them.

**The cause.** Those three are read by the rights on their indices. [The fix of N1](n1-revoke-revokes-nothing.md) checked that for a table's name, and skipped every name that ends in `*`, as if a pattern covered only indices.

**The fix.** `GrantCheck` expands a pattern to the views, aliases and nested tables that it covers, an alias's nested tables too, and checks each as if it had been named. A refused `REVOKE` now names the grants that defeat it, which may be patterns, and not the indices.

| left out | why |
| --- | --- |
| A view that reads no index | No right governs it, so `REVOKE ... ON ALL TABLES` could never succeed beside one. |
| Views, under `GRANT MONITOR` on a pattern | A view needs `SELECT` on its indices, so one view would have refused `MONITOR` on `"*"`. |
| A pattern among the `rights` of the HTTP API | It replaces all rights, and a pattern means something by itself, for later indices. What it does not give stays denied. |

Revoking the indices' rights too was the other option. It takes what the statement did not name.

**Test.** `GrantsTest.aPatternCountsAsEachViewAliasAndNestedTableThatItCovers` failed before the fix: the first `REVOKE` answered 200. The script is `repro/fixed/revoked_pattern_still_reads_a_view.py`.
