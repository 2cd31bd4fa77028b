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

**What stays.** A new edition of the larger index needs a whole build, and without room for two that begins only after the move. So does one of the smaller in which over a fifth of the keys change class. `ReplacedOriginTest.expectedToFail…` shows the second.

**It costs** five minutes of memory for the rows of a deleted origin that were in use. Any other join index may take them.

**Tests.** `AliasWarmUpTest`, `PatienceTest.aReplay…`, `ReplacedOriginTest`, `ClassLayoutTest.aNewEdition…` and `JoinIndexRoomTest.aCopyOfTheIndex…`. Two cases of the first had asserted that a successor's joins are declined. They now assert that those are answered rightly, and still who owns the rows.
