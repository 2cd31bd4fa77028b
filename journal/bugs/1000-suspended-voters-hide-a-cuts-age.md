# Suspended nodes that were most of the voters hid a cut's age (1000)

Found by a model's independent test, with `suspended_voters_hide_a_cuts_age.py`.

**How it showed.** A host suspended two of four nodes, or three of seven, with their clocks. The others acknowledged writes. On waking, queries gave an `age_ms` of 300 for a cut that was 33 s old.

**The cause.** [Voters that meet every majority](706-suspended-nodes-use-lapsed-leases.md) vouch for a lease, which only the metadata can outlast. But groups take writes without the metadata.

**The fix.** A query also needs the word of enough replicas of each group that it reads to meet every majority of them (`ReplicaClocks`). Replies to its tasks count. One silent replica holds up nothing, and a silent majority is waited for once, for 3 s.
Asking every node but one would have made each query wait for a distant site, and for the replicas of another index's lost shard.

**A trap.** Any peer may be the first to show the loss, after the neighbours have vouched. So the query begins again if a peer's first answer since its start shows a loss while its groups have yet to vouch.
Beside a clock that runs fast that would repeat for ever. So for 10 s after any loss, queries ask their groups as they start.

**Tests.** `SecondClockTest.votersThatStoodStill…` and the two cases after it, and the script.

**The cost.** For each set of replicas from which it has too few replies, a query sends a probe and waits a round trip, as it ends. That was not timed.

**Left.** Above 100 nodes no replicas are asked.
