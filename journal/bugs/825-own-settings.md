# `set_config` and an application's own settings read otherwise than in PostgreSQL (825, open)

Found by a model's independent test. This is its report.

- **Script:** `own_settings_read_unlike_postgresql.py`.
- **Kind:** wrong answer, minor. It takes plain use. None of these is among the listed differences.
- **Promise:** Q9 and Q15.

| statements | Cutline | PostgreSQL 18 | cause (read) |
| --- | --- | --- | --- |
| `SELECT set_config('app.tenant', 'b', false), current_setting('app.tenant')`, where it was `a` | `a`, which in a pool is the last borrower's | `b` | `Queries.bind` reads the settings first, and `Effects` applies the change as the rows leave |
| `SELECT set_config('TimeZone', 'Asia/Tokyo', false), (timestamptz '2024-01-01 20:00Z')::date` | 1 January | 2 January | the plan has the earlier zone |
| `SET app.tenant = 'a'; DISCARD ALL` or `RESET ALL`, then `current_setting('app.tenant')` | 42704 | `''` | `Settings.resetAll` forgets the name. `RESET app.tenant` is right |
| `SET LOCAL app.tenant = 'a'; COMMIT`, then `current_setting('app.tenant', true)` | NULL | `''` | `Settings.end` forgets the name |
| `SET app.tenant = 007` | `007` | `7` | the literal's text is kept |

- PostgreSQL evaluates a select list from left to right, but does not promise to. So the first two are the weaker.
- **Runs:** 2 of 2. The control spells each otherwise, and says ok. 09c368c4 has four of the five.
- **Fix.** Refuse with 0A000 a statement that both changes a setting and reads it. Keep the names of own settings, with `''`, once they have been set.

**Since then** the last three rows are fixed: a session keeps the names of its own settings, and an integer stands for its value (`SettingsTest`). The first two are open.
