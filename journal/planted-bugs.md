# Planting bugs without shipping them

## The problem

A check that never fails proves nothing, so eleven bugs can be planted in real nodes, and the fault check must catch each. They
were `if`s in the product, switched on by a system property. An outside review pointed out what that meant: one stray `-D` made a
production node pass over the writes that were only in its log, and whoever read the write path or the scan failover met code
that was wrong on purpose.

## Options

Only the last was built, so the others have no numbers.

| way | why not |
| --- | --- |
| Keep the `if`s behind a constant that is false in a release | The reader still meets them, and the tested jar is not the shipped one. |
| Interfaces, with wrong implementations in the tests | Eleven seams in the product that nothing else needs, and a way to pick them in a real node. |
| Source patches | A build for each bug. A patch breaks when a line near it changes, and no compiler reads it until then. |
| An agent with Byte Buddy's advice | It would do, but one kind of rewrite is enough, and the JDK can now do that with no library. |
| **An agent that redirects calls** | |

## What we built

The module `planted` is a Java agent. A bug is a static method that *stands in* for one call that a class makes: where `Readers`
calls `shard.openReader(n)`, it calls `RewindTooFar.openReader(shard, n)`, which opens `n - 1`. The stand-in is plain Java in the
package of the class that it breaks, and names that class by a literal, so the compiler checks the types and a rename carries it along.
The compiler cannot know whether the call is still made. `AgentTest` plants every bug in an ordinary test run and fails if one has
lost its call, and a node refuses to start with such a bug. `ShippedJarsTest` reads the jars that the launcher runs.

Nine bugs needed nothing of the product. For `trust-any-disk` a condition in `Gate` became a method, and for `share-held-cut` a
method and a record of `CutBoard` are no longer private.

Two simulations used the old switches, and now plant the same bugs in their own models, with the same seeds and floors. Neither ran
any other product code through the switch: `CutWorld` wraps its timelines, and the workers in `SimulatedScans` are models.
