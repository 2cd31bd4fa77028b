# A snapshot that was listed as failed turned into a success

A model's review of the known issues found it, by reading.

**Cause.** A listing called a snapshot failed whenever its maker was down. A maker that was only paused went on, and recorded a success.

**Fix.** A store has no conditional write, so the maker and any listing agree on the outcome by rounds of flags in the repository (`Flags`). The maker first stores what it would record, so a listing can finish a success.
A listing that cannot write says that the snapshot is in progress, and why.

A first fix had one flag for each side. A listing that saw the maker's could not decide, so a snapshot whose maker died in its last step stayed in progress (K23).

The second let the bug back in, as a model's independent test showed (`repro/fixed/failed_snapshot_turns_to_success_again.py`). With the maker up and the store full, a listing said failed though nothing was agreed. It now says so only if the maker has proposed no success. The test is `WholeCopiesTest.aSnapshotThatMayYetSucceed…`.

**Tests.** `ArchiveSimulationTest.aSnapshotThatIsGivenUpAtAnyStepIsNeverASuccess` and `aMakerThatDiesAtAnyStep…`.

**Cost.** Twelve small requests for each snapshot. One that is listed while its maker is paused has to be made again.

**Left.** A maker of an earlier build ignores the flags. So does a write of the outcome that was reported as failed, and lands later. Such a success is whole.
