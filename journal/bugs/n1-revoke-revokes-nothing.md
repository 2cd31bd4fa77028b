# A REVOKE revoked nothing, and a GRANT gave nothing (N1, N14)

**How it showed.** After `GRANT SELECT ON ALL TABLES IN SCHEMA public TO ana` and `REVOKE SELECT ON salaries FROM ana`, she still read `salaries`, and an index that was made later. PostgreSQL 15 denies both. `GRANT SELECT` on a view succeeded and gave nothing.

**The cause.** Rights are a map from patterns, and both statements only edited the keys that they named. `ALL TABLES` was the key `*`. Nothing asked what the grantee could do afterwards. Asking that found six more:

| statement | did | now |
| --- | --- | --- |
| `REVOKE ... ON ALL TABLES`, or on `"pay*"` | left the rights on `payroll` | takes every narrower key too |
| `REVOKE` on a misspelt name | succeeded | 42P01, unless the grantee holds that name |
| `REVOKE SELECT` on a view, an alias or a nested table | SQL read on, by the index's right | refused while the grantee's own rights cover those indices |
| `GRANT` on an alias or a nested table | gave nothing without the index | refused, unless the grantee has the index afterwards |
| a view among the `rights` of the HTTP API | gave nothing | refused likewise, if it is new |
| `GRANT ALL ON ALL TABLES` | made an admin of the cluster and its users | gives `admin` on each index and alias |

**The fix** is `GrantCheck`. `ALL TABLES` grants the present names. A `*` that 09c368c4 stored cannot be told from one that was meant, so it stays, and a `REVOKE` that it defeats is refused and names it.

| option | why not |
| --- | --- |
| Check as the log is applied | Old entries must replay as they ran, so it needs a new command, and would do nothing until `finish-upgrade`. A change that lands between our check and its entry overlaps it, so either order is a fair one. |
| Negative rights: `*` except `salaries` | A new stored form, and a role's `*` would have to say whether it overrules a user's exception. |
| A view gives the right, as in PostgreSQL | It needs an owner, and a barrier so that no error or pushed filter tells of hidden rows. That is a feature, and a refusal is safe. |

A right that a user has from a role outlasts a `REVOKE` from the user, as in PostgreSQL.

**Tests.** `acceptance.clients.GrantsTest`. All six failed with the product's sources put back to before the fix.

**Old grants on `*`** went on covering later indices, and whatever a `REVOKE` had seemed to take, with only a line in the changelog. `finish-upgrade` now refuses until each such grantee is narrowed or named (`StoredFormatsTest`).
To stop honouring them would have locked every feed out in the middle of an upgrade, and to expand them to today's indices would have kept the failed revocations.
