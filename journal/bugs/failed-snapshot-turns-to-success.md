# A snapshot that was listed as failed turned into a success

A model's review of the known issues found it, by reading.

**Cause.** A listing called a snapshot failed whenever its maker was down. A maker that was only paused went on, and recorded a success.

**Fix.** A store has no conditional write, so each side raises a flag in the repository, and then looks for the other's. A maker that sees the listing's records a failure.
A listing that sees the maker's, or cannot write, says that the snapshot is in progress, and why.

**Test.** `ArchiveSimulationTest.aSnapshotThatIsGivenUpAtAnyStepIsNeverASuccess`.

**Cost.** Four small requests for each snapshot. One that is listed while its maker is paused has to be made again.

**Left.** A maker of an earlier build ignores the flag. So does a write of the outcome that was reported as failed, and lands later. Such a success is whole.
