# One contract for the ways to join

**The problem.** At 09c368c4 a pipeline could run in ten ways, which `PipelineRunner` chose among in nested conditions. They said "I cannot" by `false`, an empty `Optional`, an `Optional<Boolean>`,
an exception, or a list of cursors. Four places made a `Tentative` sink, and `TopGroups` kept a flag so that bounds which had failed by numbers were not tried by keys. Two wrong answers of the last round
were rows that left a try which was then done again. A new kernel would have been an eleventh case.

**The design.** `JoinMethod`, in `plan`, lists the ways in order, each with the *premises* that it counts on. A strategy ends `Done`, or `Declined` with the premise that proved false.
`JoinDriver` skips later methods that count on the same, which replaces the flag and the nesting. It alone owns the tentative sink, the try's memory, the pauses before a second try, the counters and the line in `EXPLAIN`.
An export in parts and the candidates of a top-N are made of smaller joins, and run those through the driver too.

| option | verdict |
| --- | --- |
| The planner builds every strategy, with a cost, and sorts them | Dropped. Whether keys can be located, or a table has spilled, is known only once tables are filled, which the methods by numbers must not do. A light join would also plan nine ways that it never takes. So the order is fixed, each method is offered when its turn comes, and each keeps its own estimate of whether it pays |
| A third outcome, `Partial(cursors)`, for a scan that is declined after rows have left | Dropped. The rest must pass through the coordinator's open operators, so the driver would have had to own those too. `SpelledJoin` stays inside the scan, and a strategy is whole or nothing |
| Declines by nodes as return values | Dropped. They come from deep inside a page's handler, on one of two threads. The exception stays, and only the driver catches it |

**A wrong guess.** The first driver told the replanner of every decline over a join index. An export in parts never had: its parts have runners of their own. It would have planned again and lost its division. Reading the old code against the new found that; no test did.

**The test.** `JoinMethodsTest` allows one method and the join by keys, checks by the counter `cutline_join_methods_total` that the method ran, and makes it decline at each page in turn, once and for good.
Rows are compared with the join by keys, and those with the reference. With the fallback of an export's later parts taken out, it fails. A new method does not compile without a plan there.

**What it did not remove.** `Scans.Reader` keeps its optional parts, `NumberTries` still limits who tries numbers, and `isForced` still lowers thresholds. They belong to the slabs, and should go with them. The code is no shorter.
