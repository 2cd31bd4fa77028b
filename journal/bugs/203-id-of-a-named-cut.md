# After a restart, the id of a named cut was refused

**Found by** a model's independent test of the fixes to SQL and searches. The fix of bug 108 caused it.

**How it showed.** The second page of an alias or a pattern got 409, though nothing had changed (`repro/fixed/id_of_a_named_cut_is_refused.py`). So did a transaction at an id with a narrow name and a wide one.

**Cause.** By id, a search asked `FormerNames`, which knows nothing from before the node's start.

**Fix.** It compares with the names that the cut has kept. Of several names for one id, the widest is taken. Neither costs anything.

**Test.** `TargetsTest.aNamedCutVouchesForNamesAtItsId`. Only the script was seen to fail without the fix.

**Left.** A cut that was named below wire level 8 has kept no names. Page by its name.
