# After a salvage, a stale `if_seq_no` won

**Found by** a model's independent test of the fixes to salvage.

**How it showed.** After a flaw in the log, two writes with one condition both got 200 (`repro/fixed/salvage_gives_an_old_number_to_a_newer_version.py`). So they did after a flaw in a segment (`repro/fixed/salvage_of_a_segment_gives_old_numbers_again.py`).

**Cause.** Replayed rows kept their term while their numbers shifted. So a pair that a client held named another version.

**Fix.** A row whose number may have changed gets the new epoch's term.

**Test.** `SalvageTest.aRowBeyondAFlawDoesNotPass…`.

**Cost.** A client that holds such a row's true version gets 409, and must read it again.
