# Files that rot while a node runs

## The problem

We had checked files when a shard opens, and in the background. A new fault of the [check](fault-check.md), `rotting-files`, flips
bytes in a running node's segments. With seed 61, 12 of 21 answers to `SELECT` of every field had the right number of rows and the
wrong contents. Joins were right only because their columns were already in memory. A `GET`, the source that an update merges, and
the look-up of an id when a write is applied all read the same way, so copies could also have drifted apart.

Lucene keeps one checksum for a whole file, and reads without it. We knew that, and had taken the scrubber for enough. It bounds
how long damage goes unseen, and says nothing of what is served meanwhile.

## Options

| | why, or why not |
| --- | --- |
| Verify the file after building a column from it, and store a checksum with each source | Leaves term look-ups and text that is read in place unchecked. Not built |
| A checksum for each block, in the file | Changes the format, and how files are copied and verified. Not built |
| **A checksum for each block, in memory** | Covers every read, and changes nothing on disk |

`CheckedInput` takes the blocks' checksums when a file is opened, and then verifies Lucene's, which vouches for them. A read copies a
block of 512 bytes, checks the copy, and serves from it, so no byte can change between the check and its use. A mismatch fails that
read, which another copy then serves, and within a second fails the shard, which is rebuilt. The checksums take 0.8% of the files'
size, which for files over 1 MB is [outside the heap](bugs/32-memory-charged-to-nothing.md).

## Not covered

Columns that outgrow their budget go to mapped files that have no name. Nothing can open those, but a disk that returned wrong
bytes for a page that had been evicted would not be noticed. Nor would bad memory.

## Found beside it

An index that was created while one node's disk was full stayed red for good. That node's copy won the roll call, failed to store
its term, and Ratis's election thread ended with a line in the log. The copy remained a candidate with the best claim, and won
every later roll call without standing. A candidate that has asked for no vote in ten election timeouts now fails, and is opened again.

**The pass could stall.** On four overloaded cores, `RecoveryTest.damagedReplicasAreRebuiltFromPeers` once waited 90 s for a flipped byte to be found, and the log had no finding. By reading, the pass rested for 50 times as long as its last check
had taken by the clock, so 2 s of waiting for a core or a checkpoint put it off for 100 s. A check now counts for at most ten times its CPU time. The stall was not staged again.
