# K54: the loss of a zone gets joins refused

Seen once [at the real size](../the-whole.md#a-whole-zone-is-too-much): with 16 of 48 nodes killed, 244 joins were refused in 50 s. The busiest machine that was left was 91% busy.

**Supposed cause.** The door took the backlog of a fault for a flood, as in [bug 59](59-returning-node-near-capacity.md#no-late-refusals). Nothing was changed for this bug alone.

**Staged.** `lost_zone_gets_joins_refused.py` kills one of three zones at half of the measured capacity, and moves its clients to the others. In one run, with a core for each zone and the fixes of bug 59, none of 1,448 joins failed.
The slowest took 4.7 s while the zone was away, and **18.1 s, of the 20 allowed,** as it returned.

**Not shown.** The script has not been run to its end on an earlier build, so it has never been seen to fail. The real size was not run again. A load above two thirds of the capacity cannot be borne without a zone.
