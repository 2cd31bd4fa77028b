# 264: a restore dropped a view over an alias in silence

Found by a model's independent test of the operator's tools.

**How it showed.** In `restore_drops_a_view_in_silence.py` a view reads an alias, which has moved to another index since the snapshot. The restore listed the alias as `not_restored`. The view was neither restored nor listed.

**Cause.** `Restore` chose views by what their tables' names mean in the cluster now. This view seemed to belong to another index, so it was never offered.

**Fix.** The restore also works out which views its indices would have with their taken aliases, and lists those that the cluster lacks. It does not restore them, since they would read another index than they did.

**Test.** The script, which failed before, and which CI runs.

**Cost.** None. No format or protocol changed.
