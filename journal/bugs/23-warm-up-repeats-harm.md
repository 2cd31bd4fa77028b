# The warm-up repeated fatal and runaway queries

Found by the outside check of f5f98ea.

**How it showed.** A query that was sent once, and ended the node or never finished, was run again at each start, and on each node that took it from its seeds.

**Cause.** A query was noted for the warm-up before it ran. The replay could not stop it either ([bug 25](25-expressions-cannot-be-stopped.md)), so it saved it again and went on.

**Fix.**
- A query is noted only once its last row has been read.
- What an older build saved or hands on may be fatal, and is not taken. The mark is a skippable added field, `Samples.answered`. So a folder that holds a fatal query starts.
- A query that was once answered may still do harm later. During a replay the file holds a mark, and a start that finds it replays nothing and asks no seed.

**Tests.** `RecentQueriesTest.onlyAQueryThatWasAnsweredIsKeptForReplay` and `queriesThatAnOlderBuildNotedBeforeTheyRanAreNotReplayed`, and `WarmUpTest`, which plants the mark.
The three scripts of this bug say `ok`. By hand, a folder in which the older build had saved a fatal query started and answered, and a node that was killed in its replay skipped the next.

**Cost.** The first start after an upgrade is cold, and so is one after a node was killed while it warmed up. Exports that are never read to their end no longer warm a node.
An older build skips the new field.

**Left.** The mark protects the node that replays. Should a replayed query end only some other node, it is run again at each start of the first, until it is a day old.

**Attacked.** Someone who had not written the fix read it, found nothing, and ran nothing new against it.
