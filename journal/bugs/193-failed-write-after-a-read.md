# A write that got 503 took effect after a later read

**Found by** a model's independent check of the promises.

**How it showed.** A disk hung for over 20 s. A write got 503, a `GET` gave 404, a `_delete_by_query` found nothing, and then the document appeared (`repro/fixed/failed_write_outlives_a_later_sweep.py`).

**Cause.** The entry was in the leader's log. Later writes queue behind it, but reads did not.

**Fix.** A leader answers no `GET`, `_count` or `_tombstones` while an expired write is undecided. Nor does it vouch for an instant at which one was, even if it is asked afterwards (`UndecidedWrites`).
So a cut from after a 503 has that write, or no cut ever will. A write that is revealed before it expires needs nothing, since the timeline sees to it.
At first only `_delete_by_query` waited, by counting its indices. That left queries and copies out, and is gone.

**Test.** `ResendSimulationTest.aReadWaitsForAFailedWrite…` and `noCutPassesAFailedWrite…`.

**Cost.** Once a write to a hung disk has failed, those reads fail too, and its index gets no new cut. Queries go on at the last one until `max_staleness`. It needs wire level 8.
