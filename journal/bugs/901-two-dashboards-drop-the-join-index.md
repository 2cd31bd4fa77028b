# Two dashboards that took turns dropped the only join index (901)

**Found** by a model's independent test of [the rules for room](../join-index-room.md), which brought it in.

**How it showed.** On a node with room for one join index, orders were joined in turns of 10 to 14 s to two unrelated small indices. All rows were copied again in 6 of 6 turns. No answer was wrong.

**The cause.** An index whose key had the same name, and about as many values, was taken for a new edition after a lull of 2 s. It inherited the rows, found them scattered, and dropped them for lack of room to lay them out beside the old ones.

**The fix.** An origin inherits so soon only if a sample of 1,024 neighbouring keys shows that the rows lie about as it would have them. Any other goes on sharing, until it has superseded their owner. A sample can err, so an heir also drops the rows only once their former owner is deleted or superseded.

To keep inherited rows for 30 s was the first idea. Turns of 40 s would have beaten it, and each turn would still have listed all keys anew.

**It costs** a new edition whose keys have other classes some minutes of joins by numbers, before its build begins.

**Tests.** `ReplacedOriginTest.anOriginWhoseKeys…` and `anHeirDrops…`, which both failed before, and two cases of `ClassLayoutTest`.
