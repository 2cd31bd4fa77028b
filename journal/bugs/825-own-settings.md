# `set_config` and an application's own settings read otherwise than in PostgreSQL (825)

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

**Since then** the last three rows are fixed: a session keeps the names of its own settings, and an integer stands for its value (`SettingsTest`).

**The first two get 0A000.** To give PostgreSQL's answer, the columns after a `set_config` would have to be planned again for each row, since a plan holds its zone and the engine may compute a column anywhere.

| a statement that sets | is refused if it also |
| --- | --- |
| any setting | reads it in a later column or clause, or may give several rows and reads it anywhere. That includes `%`, by its threshold |
| `TimeZone` | has an expression that depends on the zone |
| `search_path` | calls a function that reads the path |

Drivers' idioms were right, and stay: `SELECT current_setting('jit'), set_config('jit', 'off', false)`, a new value that is made from the old one, and `set_config(…) FROM pg_settings`.

**Tests.** `SessionTest.aStatementThatWouldReadWhatItHasSetIsRefused`, and two lines of `sessions.txt` for what stays. **Cost.** None at run time.
