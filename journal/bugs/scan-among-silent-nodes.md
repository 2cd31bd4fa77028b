# A scan never ended while most nodes were late or silent

Found by the developers, in their own tests and reviews.

**How it showed.** In simulation, with all of 32 workers paused, a scan neither failed nor ended, though a query that needs a lost shard must fail within 10 s. With all of them 4 or 6 s late, it was passed round for minutes or for ever.
The exchange of f5f98ea did both.

**Cause.** While more than five nodes, and most of those in use, are late, no task is hedged, since the fault is likely at the coordinator. So a group's replicas were asked and given up one at a time. A query fails only when they
are all silent at once, which was never seen. And a [late replica](50-overloaded-replicas.md) was waited for only once all had been asked, while each that was heard counted as not asked.

**Fix.** In that state all of a silent task's replicas get the patient probes. One that answers late keeps its task, and those that do not are found silent together with the one that was asked.
Work that its coordinator can do itself, such as a question to a view's owner, is given up as before.

**Tests.** `OverloadTest.whereAllNodesAreSilent…` failed before, as did `whereAllNodesAreLate…` at 4 s. The scan now fails after 7.4 s, and is answered after 9 and 11 s.

**Cost.** In that state a coordinator sends each such replica about five small calls a second. Where all nodes are over 7 s late, a scan fails that used to be answered after a minute or two, or never. No format or protocol changed.

Through relays the failure still took 10.9 s from the scan's start. [That has its own entry](k56-lost-shard-through-relays.md).

**Attacked.** Someone who had not written the fix compared it with the code before it in 138 simulated cases: 8 and 32 nodes that were all 0 to 5 s late, with and without relays, most beside one that was paused, slow, or silent only to queries.
No one node failed a scan. Scans newly failed only where all nodes were paused for 9 s, or the coordinator itself was 9 s late.

But the new pings broke something. Among late nodes, one that was silent only to queries was never silent, and no other was fit for a hedge. So its tasks waited for as long as the load lasted, 60 s here, where they used to go elsewhere
after 3.5 s. A task is now hedged once its node has answered nothing on that lane for so long while another replica has. `OverloadTest.amongLateNodesOneThatIsSilent…` failed before. It costs one more request for each such task.

A cost of the first fix remains. Among late nodes, one that is much later than the rest keeps its task while it answers, so beside a node 9 s late scans took 9 to 12 s, where most took 7 s or less.

**Attacked.** The new hedge was tried on four real nodes with round trips of 0.3 and 0.8 s, while one node's connections for queries were held and its others were not. All 180 joins were right, beside writes, and none took over 3.3 s.
