# A suspended machine's cuts and lease did not age

Found by the outside check of f5f98ea.

**How it showed.** It was found by reading, and staged with a library that leaves the time of a pause out of `CLOCK_MONOTONIC`, as Linux does for a suspension. A node that
woke alone after 12 s gave its cut's age as 1.5 s. Its lease on the metadata is timed by the same clock.

**Cause.** Ages and leases went by `System.nanoTime`, which stands still while the machine sleeps.

**Fix.** On Linux the cuts, the timelines and the metadata's client and leader read `CLOCK_BOOTTIME`, which goes on (`BootClock`). The wall clock would not do, since a step
of it would give a fresh answer the age of a day.

**Test.** `SuspendedMachineTest` failed before the fix. No machine was really suspended.

**Cost.** A call to the C library for each reading of those clocks, which took about 40 ns.

**What is left.** Other systems than Linux, and a hypervisor that stops all of a guest's clocks. That node cannot tell that time has passed until it hears from another,
and to ask before each query would end the promise that queries carry on at the last cut.

**Attacked.** Someone else stopped both clocks, as such a hypervisor does, and the age was wrong again. `repro/guards/stopped_clocks_hide_a_cuts_age.py` shows it, and is expected to fail.
