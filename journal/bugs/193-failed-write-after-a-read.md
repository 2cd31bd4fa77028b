# A write that got 503 took effect after a later read

**Found by** a model's independent check of the promises.

**How it showed.** A disk hung for over 20 s. A write got 503, a `GET` gave 404, a `_delete_by_query` found nothing, and then the document appeared (`repro/failed_write_outlives_a_later_sweep.py`).

**Cause.** The entry was in the leader's log. Later writes queue behind it, but reads did not.

**Fix.** A leader answers no `GET` or `_count` while an expired write is undecided. A `_delete_by_query` counts its indices before it takes its cut, and so waits too.

**Test.** `ResendSimulationTest.aReadWaitsForAFailedWriteThatIsStillInTheLog`. Only the script covers the deletion.

**Cost.** Those reads fail on a hung disk, once a write has. It needs wire level 8.

**Left.** A cut does not wait for such a write, so a query or a copy may lack it.
