# An only replica stayed in trouble after a passing read error

**Found by** a model's independent test.

**Cause.** A failed check of its files marked the replica as damaged until it was reopened. An only replica has no peer to be rebuilt from, so it never was.

**Fix.** A later check that reads every file whole clears the mark, if the replica is its group's only voter.

**Test.** `RecoveryTest.anOnlyReplicaIsSoundAgainOnceItsFilesCanBeRead`, which flips a byte and flips it back.
