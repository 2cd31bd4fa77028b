# After `accept-metadata-loss` the name stayed on a deleted index

Found by a model's independent test of reshapes.

**How it showed.** The metadata had forgotten a switch and the deletion of the old index. The reshape rested at `recovering`, and the `accept-data-loss` that health advised gave 0 of 700 documents.

**The cause.** The driver needed both indices to answer, and the override opened the holder without asking the follower.

**The fix.** A follower that is still open has not given the name back, since that takes a seal on all its shards. So the driver looks at it before it seals it, and gives it the name if the holder does not answer.
`accept-data-loss` first settles the doubt (`DoubtfulName`). If neither index is whole it accepts the follower's loss, from wire level 10 on, and then gives the follower the name if that was opened later than all that is left of the holder.

**The test.** `ReshapeSimulationTest.theNameLeavesAnIndexWhoseDeletionWasForgotten`. `StoppedReshapeTest` accepts a hidden index's loss. The order of the override's steps has only the script `forgotten_finish_leaves_the_name_on_no_data.py single`.

**Not chosen.** To let the doubt outlast the override. An emptied replica has no seal, so it would take writes until the name moved away.

**Cost.** The driver waits up to 20 s for the holder, and the override 10 s for each index.
