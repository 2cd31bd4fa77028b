# Health named a command that does not exist

Found by a model's independent test of reshapes.

**How it showed.** After a loss during a reshape, health stayed red and said to run `accept-data-loss _reshape:t`.

**The cause.** Seven places built that advice from any index's name.

**The fix.** `Followers.overrideFor` builds it. For a hidden index it is the `DELETE` of the reshape, with `?force=true` only where that is needed. While the name is in doubt it is `accept-data-loss` of the name, which then covers both indices.
A forced `DELETE` also goes on if no shard of the hidden index can say whether a forgotten named cut has it.

**The test.** `DiagnosisTest.theWayOutForAHiddenIndexIsToEndItsReshape`.
