# A new index failed every `_count` of its alias

**Found by** a model's independent test of the fix of bug 194, which had lengthened it from 2 s to 10 beside a dead node (`repro/fixed/new_index_fails_reads_of_its_alias.py`).

**Cause.** The index was in the alias before it opened, and a count needed every member.

**Fix.** A count passes over a member that has never opened and is not being restored. It asks the metadata's leader first, which costs a call while there is one.

**Test.** Only the script.

A search of the alias still waited for the index to open, which was [bug 221](221-new-index-stalls-its-alias.md).
