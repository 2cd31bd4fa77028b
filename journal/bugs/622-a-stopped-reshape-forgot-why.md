# A stopped reshape forgot that a loss had been accepted

Found by a tester who had not written the reshape.

**How it showed.** After `accept-data-loss`, `DELETE /{index}/_reshape` asked for `force`, since the hidden index may have the only copy of some writes. Then the metadata's leader was killed, with a group of the index. Once it was back, the same request deleted the hidden index unforced.

**The cause.** The guard goes by the reshape's `problem`. The next driver could not reach that group, and recorded this in its place. A loss of the metadata replaced it too.

**The fix.** A reshape that has stopped takes no more progress, and a recovery keeps that reason.

**The test.** Both cases of `StoppedReshapeTest` fail without the fix.
