# Naming a recent cut gave a pattern fewer hits at it

**Found by** a model's independent test of the fixes to searches. It is in fd08bf64 too.

**How it showed.** An index was deleted between a cut and its naming. A pattern then gave 20 hits for 30 (`repro/fixed/naming_a_recent_cut_loses_an_index.py`).

**Cause.** The named cut kept the names of the present.

**Fix.** It takes those of then from `FormerNames`. Naming gets 409 if an index of the cut has lost an alias since, or if the node cannot tell.

**Test.** `NamedCutsTest.aRecentCutThatIsNamed…`. Only the script was seen to fail without the fix.

**Cost.** A node cannot name a cut from before its start, as in bug 198.
