# A leader's rotten file destroyed its follower's sound state

Found by the developers, in their own tests and reviews.

**How it showed.** By reading, in [the audit of deletions](../what-deletes-data.md), and then in a test.

**The cause.** A snapshot's checksums are taken from the bytes as the leader reads them, so they do not show rot on its disk. The follower deleted its own shards, and only
then opened the new ones and found the damage. One bad disk so made two damaged replicas of three.

**The fix.** The old state goes only once the new has opened. Otherwise the follower puts it back, fails without calling itself damaged, and is opened again. A crash in between leads to the same.

**Test.** `GroupCopyTest.aSnapshotFromARottenDiskDoesNotReplaceASoundState`.

**Cost.** None measured: the old files are deleted a little later.

**Left.** The leader sends the same files again until its own background check finds the damage.

**Attacked.** Someone else read through a crash at each step of the install, and found nothing. No power cut was aimed at one.
