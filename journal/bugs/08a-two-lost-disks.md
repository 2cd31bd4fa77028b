# Two lost disks were a silent loss

Found by the outside check of f5f98ea.

**How it showed.** One voter lagged, and the other two lost their disks. The group went on from the first, green and in the same epoch, and the learners
that had the missing writes deleted them. A test asserted exactly that.

**The cause.** An empty replica opened beside any one intact voter. Two empty ones and a lagging one then held a recovery election, which the lagging one won.

**The fix.** An empty replica of a started group opens only if a peer leads, or at least half the voters are intact, so that every quorum has one of them.
Otherwise the group stays red, and health says why. `accept-data-loss` then raises the epoch, and goes on with the intact voter and the learners. The best log among
them wins, so a learner that has the writes saves them. The metadata has the same rule, and `accept-metadata-loss`.

Two *old* disks look intact, and the group goes on. A learner whose committed entries the leader contradicts now closes, marks its folder, and keeps it. Health is yellow and
names it, until `accept-data-loss` raises the epoch. It goes by its [commit mark](05-flaw-in-the-last-log-file.md), so it also notices after a restart.

Staging this showed that the voters then go through the same terms again. A learner that had restarted took the new entries for its own, and went on with other rows
than the voters had. So it now also compares who wrote an entry, which is random for each run of Ratis (`CommittedEntries`).

**Tests.** In `LearnersTest`, `aGroupThatLostTwoDisksWaitsForTheOperatorAndGoesOnFromItsLearners`, which ends with every write, and
`aLearnerKeepsWritesWhichTheVotersLostUntilTheLossIsAccepted`. In `LearnerTest`, `aLearnerNoticesThatItsEntriesWereWrittenAgainInTheSameTerm`.

**Cost.** Availability: a group that has lost two disks needs an operator, even if the third had everything. The planted bug `trust-any-disk` now takes this rule out too, or its
stale replica would have nobody to vote with. Appends to a learner have one more field, which older builds skip.

**Left.** Old disks leave no trace among the voters, so without learners only the cuts can notice that loss. A learner cannot compare entries that it or the leader has dropped
from its log, and one that is sent a snapshot takes it.

We think that no fix is possible for the rest. If the third voter missed the writes, then with two old disks every byte in the group is as it was before they were sent. A power cut at that earlier moment leaves the same bytes,
and the group must then go on. Only a third record of each write would tell, and to wait for one is to stop writes whenever a node is down. `StaleDiskTest.expectedToFail…` shows the loss.

**Attacked.** While a group moved, an intact replica that had already left the voters was counted, so two lost disks were again silent. Once all newcomers vote, half of the target must now
be sound too (`PeerReportsTest`; it was not staged on nodes). So an index without replicas needs an operator if the node that it is just moving to loses its disk. Two old disks also gave
[wrong answers](10-lost-numbers-used-again.md).
