# Fixes that are written and held back

Commit 65a88f4f takes them out, since they had not met the whole test suite, an upgrade or an independent test. Reverting it brings them back,
with their tests and journal files. Until then their bugs are open. They use wire level 8, so no release should have that level without them.

| bugs | what ran | what they leave |
| --- | --- | --- |
| 103, 108 to 110, 157 | their scripts but one of 108, and nearby tests | pages by mixed date types and buckets of a `scaled_float` (108). Backups and snapshots keep their own checks. `docs/search.md` lacks the new rule for patterns |
| 104, 106, 107, 113 | nearby tests, beside OpenSearch 3.9. Not their scripts, the compiler's checks, or the tests without the fixes | `ip` aggregations, `preference` in `_msearch`, and a fifth sub-field in `import`. The new refusals need upgrade steps, and `from_backup` is not documented |
| 112, 121 to 123, 127 | their scripts, and nearby tests | a change to the metadata can still be applied late. A deletion whose connection seems open can still take the next index of its name |
| 131, 132, 134 to 137 | their scripts before a last change, and nearby tests | salvage may apply a write that had been refused, and drops entries after a flaw. Health does not name `forgotten/` |
