# A reload or reshape of the small side stopped the joins and ended nodes (732)

**Found** by a model's independent test at the limit of memory.

**How it showed.** `reshape_without_room_stops_joins.py` and `reload_by_alias_stops_joins.py`: after the switch at least 97% of the joins were refused, and nodes ran out of heap.

**The cause.** The new edition needed a second join index, which had no room. The reshape took `waiting` for done. Joins went by their keys and filled the heap, while neither the dropped index nor the one being built was in any account.

**The fix.** The new edition [shares the rows of the first join index, and then inherits them](../join-index-room.md). A build is charged for its keys while it runs, and a cut's readers no longer keep a dropped index alive. A reshape of the larger index waits in `warming`, with a `problem`, while a node has no room for a second join index. The link of a further join goes four minutes after its origin was replaced.

**Measured,** once each, on the model beside 100 joins a second and other work on the machine:

| | refused | slow |
| --- | ---: | --- |
| reshape | none | p99 of about 1 s for 20 s |
| the alias moves | 730 | p50 of 5 to 7 s for 30 s |

**The gap after an alias had moved.** It moved at once, so joins waited while the new index was numbered and learnt. The request now [warms it first](../warming-for-an-alias.md). In one run of the script it took 28 s, no join was refused, and the worst p99 of 10 s was 976 ms.

**At the real size the switch itself still gets joins refused.** 1c7c5954 reshaped the suppliers on twelve nodes beside 300 joins a second. Copying and warming refused none. From the switch about 3,500 failed in 55 s, with a p99 of up to 14 s.

| seconds after the switch | CPU-ms for a worker's part of a join | what the logs show |
| --- | ---: | --- |
| before | 9 | |
| 5 to 20 | 55 to 70 | The heir took the rows after 5 to 10 s. Nodes with room on their disks were as busy as the others |
| 20 to 35 | 30 to 55 | Four nodes could not write new epochs, since their disks were nearly full |
| 35 to 50 | 17, falling to 8 | |
| 50 to 60 | 36 to 45 | Those nodes lost epochs again |

The likely cause of the first part was read, and not profiled. Warming learns the new edition's numbers and classes, but the rows have one listing, which is the old edition's. So joins go by numbers, and without running sums, until the heir has listed the rows by its own classes. That is seven times the CPU, which the model at 100 joins a second can spare and those nodes could not. A fix must make the heir's listing before the switch, on a heap that is full. It was not tried, and no test shows this.

**What stays.** A new edition of the larger index needs a whole build, and without room for two that begins only after the move. So does one of the smaller in which over a fifth of the keys change class. `ReplacedOriginTest.expectedToFail…` shows the second.

**It costs** five minutes of memory for the rows of a deleted origin that were in use. Any other join index may take them.

**Tests.** `AliasWarmUpTest`, `PatienceTest.aReplay…`, `ReplacedOriginTest`, `ClassLayoutTest.aNewEdition…` and `JoinIndexRoomTest.aCopyOfTheIndex…`. Two cases of the first had asserted that a successor's joins are declined. They now assert that those are answered rightly, and still who owns the rows.
