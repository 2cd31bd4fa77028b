# A node that went back to fd08bf64 kept an intact replica closed

**Found by** a model's independent test of the operator's tools, in the fix of bug 136.

**How it showed.** A restored index without replicas stayed red after its node was upgraded and taken back (`repro/fixed/going_back_closes_only_replica.py`).

**Cause.** The note of a clean stop had begun to count the checkpoint, at any wire level. The older build goes by the log alone.

**Fix.** So does the note, below level 8. That costs nothing.

**Test.** Only the script, which needs a build of fd08bf64.
