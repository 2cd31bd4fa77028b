# Once a revert was called off, the old index was never deleted

Found by a model's independent test of reshapes.

**How it showed.** After `_revert` and `_switch` the reshape rested at `ready`.

**The cause.** Only a switch led to `keeping`, and only there is `keep_old` counted.

**The fix.** The driver goes to `keeping` whenever the holder is wanted and the follower has had the name. That changes no entry, so it holds for a reshape of 5ab525a0 too. `keep_old` counts from the start again.

**The test.** `ReshapeTest.aRevertThatIsCalledOffLetsTheOldIndexGo`.
