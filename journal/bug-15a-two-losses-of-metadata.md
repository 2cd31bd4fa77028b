# Two accepted losses of the metadata gave the same cut ids

**How it showed.** It was found by reading, and staged in a test: a loss is accepted on one voter, and then another on a voter that missed the first.

**Cause.** Each loss added a million to the survivor's own term, and cut ids started from the number of millions. Both histories so had the same ids, versions
and number of their rescue. A node or a client that had seen the first would take the second's cuts for old ones.

**Fix.** A loss starts an `Era` that is above every version and term that any node in reach knows of, and no lower than the wall clock's count of seconds. Terms,
versions and cut ids all start from a million times that number, and the rescue takes it as its own.

**Test.** `AcceptedLossTest.aSecondLossOfMetadata…` failed before the fix.

**Cost.** After a loss, cut ids and the metadata's version have 15 digits. They stay below 2^53.

**What is left.** If no node in reach saw the earlier loss, only the clock tells of it. That fails if the clock was set back to before that loss, or if
that loss was itself within 17 minutes of a third, and so ran ahead of the clock.

We think that no fix is possible. The second survivor then has the same disk, hears the same from its peers, and reads a clock that says no more than the first one's did. Whatever it works out from those, the first could have too. A random era would
seldom be the same, but would be the lower half the time, and ids must rise. `AcceptedLossTest.expectedToFail…` shows it.

**Attacked.** Someone else read it for siblings and new failures, and found none.
