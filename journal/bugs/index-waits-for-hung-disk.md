# A new index waited for a node whose disk hung

**How it showed.** An independent check of the fixes to closing found it, and saw the same on bcb5404 (`repro/fixed/new_index_waits_for_hung_disk.py`). With one hung disk among three nodes, a new index took no write for about 58 s. Nothing was lost, and existing indices went on.

**The cause.** A new group needs every voter, and the node stays listed as up. `StalledIndices` replaces a group that does not start, but only by one with as many voters, and among three nodes there is none.
The wait ended when the planner gave the node up, after `--rebuild-after`. A disk whose syncs take 1.2 or 2 s is never given up, and there an index took from 41 s to over 75 s.

**The fix.** Each poll now says whether the node's [disk is slow](40-bad-disk.md), which takes in one that hangs, fails or is full. If no group of an index has started for 2 s, `StalledIndices` replaces those on such nodes, as if these were down.
Among three nodes they start with two voters, and the planner adds the third when it can.

A new group still needs every voter. The replacement is another group with another id, and takes the place only of one that has not started, and [whose start cannot have been forgotten](forgotten-start.md).
Half of the nodes must be left, and two for an index with replicas, so a stall never leaves its writes on one disk. Each attempt gets twice the time of the last, and none is made while many nodes have fallen silent.

**The tests.** `StalledIndicesTest.groupsSoonLeaveBadDisks` and `UnstartedGroupsTest.soonIfANodeSays…` fail without the fix. Their neighbours have the limits. The script says `ok`.
On three real nodes that shared three cores, a new index took writes after 4 s if the disk was bad already, and after 6 to 10 s if it turned bad just then.

**The cost.** The poll has one more field, which older builds skip. A disk that is slow for 4 s during a creation can leave an index with two replicas of three until the third is added. Among three nodes, the loss of another stops its writes meanwhile.

**What is left.** With only two nodes that hold data, an index with replicas still waits, as existing ones do. So does a group whose start may have been forgotten, and one on a node of an older build.

**Five voters, two killed and one disk hung.** The metadata then commits nothing, rightly. Once the disk was back, an index was created within 5 s, in all three runs that timed it. To restart one of the killed voters did not help, in two runs of 20 s.
By reading, that is the rule for [a doubtful disk](../doubtful-disk.md): a restarted voter counts only once a majority has admitted it, or all five have taken part in an election. Nothing was changed.

**Attacked.** Someone who had not written the fix created indices of one to four copies beside one or two hung, slow or failing disks, in 59 rounds on three, four and five real nodes, with writes through every node.
Around the replacement the disk was healed, the fault moved, another node was killed or paused, or all lost power and one its disk (14 rounds). None of 95,064 acknowledged writes was lost, no sequence number was given twice,
and every round ended green. In one round, with two of the metadata's three disks hung, no index was created. A group of two voters acknowledged nothing with one of them dead or wiped, and lost nothing.
Two costs showed. Beside syncs of 1.5 s, one of three groups still lacked its third voter after 100 s, and got it once the disk was well. And if one of the two voters dies first, mending the bad disk does not bring the group back: that node must return.
