# A revert kept the reshape's sub-field

Found by a model's independent test of reshapes.

**How it showed.** After the revert, `code.number` stayed, and refused `"12a"` for good. No further reshape could drop it.

**The cause.** The follower got every field of the holder's, and could not tell the reshape's own from later ones.

**The fix.** The reshape's terms name its fields: see [the design](../what-a-reshape-changes.md).

**The test.** `ReshapeRequestTest.aRevertLeavesOutTheReshapesSubFieldButNoLaterOne`.
