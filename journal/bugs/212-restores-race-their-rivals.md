# Two restores took one alias, and a deletion took a restore's files

Found by a model's independent test of the operator's tools.

**How it showed.** Two restores at once both got the alias `orders`, which then counted 2,000 for 1,000. A restore and the deletion of its snapshot both got 200, and the index could only be deleted (`restores_race_their_rivals.py`, and with `delete`).

**The cause.** Each side looked for the other once, before it acted.

**The fix.** A restore's entry requires its aliases to be unused, and is planned again if one is not. A restore looks for its snapshot after it has made its indices, and takes them back if that has gone.
A sweep looks for restores after it has listed the snapshots, and frees nothing beside a restore of a deleted one. So one of the two sees the other.
Writing the deleted head back was not built: another sweep could have taken its files meanwhile.

**The tests.** `SnapshotTest.ofSeveralRestoresAtOnceOneTakesTheAlias`, which passed without the fix until it had four rounds, and `ArchiveSimulationTest.theFilesOfADeletedSnapshotOutlastItsRestore`. Only the script covers the taking back.

`cutline restore` raced for its aliases in the same way. It now sends `if_unused=true`, which makes the same entry (`WholeCopiesTest.aRestoreLeavesAnAlias…`).

**The cost.** A command of wire level 8, below which the aliases can still race. A sweep asks the metadata's leader. Files that it spares wait for the next deletion or `_cleanup`. A restore by another cluster is not seen.
