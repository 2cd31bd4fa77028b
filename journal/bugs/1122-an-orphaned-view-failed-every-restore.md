# A view whose index was gone made every restore exit with 1 (1122)

**Found by** a model's independent test of backups, as a lead.

**The cause.** A backup takes the views of its indices, and those that read no index. One whose index had been deleted lists none, so it went into every backup, and could not be made again.

**The fix.** The backup asks each view that lists no index for no rows, and leaves it out if a table is missing. Like any view of another index, it belongs with that index. Snapshots copy views as they are, and never failed.

**Test.** `WholeCopiesTest.aViewWhoseIndexIsGone…`.

**The cost.** One statement for each such view. A backup that has one already still restores with exit code 1, and names it.
