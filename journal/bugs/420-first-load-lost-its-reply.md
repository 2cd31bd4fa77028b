# A first load stopped when it lost one reply

Two first loads of a table took turns by raising a tombstone's version. A load whose reply was lost sent that write again, got a conflict with itself, and stopped after 15 s. `LoadTest.theStepsAroundTheRowsAreRepeatedToo` failed, and for a while was changed to spare that request.

| option | verdict |
| --- | --- |
| A document that names its owner | Queries would see it. |
| A random version, read back | A later load with a higher one wins too. |
| Compare sequence numbers | They may have gaps. |
| **Lamport's splitter on two tombstones** | Chosen. Every step is a repeatable write or a read. |

Its cost is that two loads within a few milliseconds may both lose. Both then stop with nothing loaded, and name `--append`. The test now loses the first reply of every such write.

## A filter failed on a subquery that was skipped (421)

It was met while the catalog gained `regtype`. A subquery that no row of a join reaches is not run, but a filter below that join still sees its NULL, and may raise an error on it.
[The second run](../second-runs.md) already mended that for errors of classes 21 and 22. A value can also give 0A000, 54000, 42P01 or 42704, as a bad pattern or a huge `repeat` does, and these now lead to it too.
`GuardedSubqueriesTest.noErrorComesOfASubqueryThatWasSkipped` failed for those two. The cost is that a real error of that kind, in a statement with subqueries, comes after a second run.
