# A node whose clocks stood still understated a cut's age

Found by a model's independent check of the promises, seed 70021.

**How it showed.** One node ran on with its clocks stopped. In 299 of 11,409 answers `age_ms` was too small, by up to 4.4 s. The rows were right.

**The cause.** `SecondClock` trusts a cut's age once a peer has answered a call that was sent no earlier than the query began. With equal readings, an old reply passed for such a one.

**The fix.** `BootClock` gives each reading above the last, so that all its callers can order events by it. That costs one atomic update a reading, which was not timed.

**The test.** `repro/fixed/standing_clock_hides_a_cuts_age.py`, which had failed, passed in one run. It allows a stopped node to give no answer. The check once saw the same at 2% of the clock's speed, where readings need not be equal, and that was not run again.
