# A backup lacked deletes if a reshape switched and reverted within it (1120)

**Found by** a model's independent test of backups, as a lead, and staged with `backup_takes_another_indexs_tombstones.py`. Another staged it too, as 1001.

**How it showed.** The backup succeeded. After its restore, deleted documents returned in an older version.

**The cause.** Tombstones are listed by the index's name, and the backup looked at the uuid only before and after. In between it listed two of the other index's eight shards, and went on from their numbers.

**The fix.** Each page says whose it is, and since when that index has had the name and its numbers. The backup starts again if either changes. Pages are read on both sides of the cut, so that also covers a cut of the other index, and an accepted loss.

**Tests.** `TombstonesTest`, and the script.

**The cost.** Two fields in each page. A node of an earlier build gives neither, and is trusted as before.
