# A reshape's refusal named a view that the user may not know of

Found by a model's independent test of reshapes.

**How it showed.** A user with `admin` on one index was told the name of a view that also read another.

**The cause.** The refusal was made in the metadata, which knows no caller. The same text could become the `problem` that `monitor` shows.

**The fix.** The metadata says "a view". The request is checked first with its caller, and names the view only if that exists for the caller, by the same code as SQL.

**The test.** `ReshapeRequestTest.aViewKeepsASubFieldAndIsNotNamed`. `ReshapeTest` still expects the name for a caller who may read all.
