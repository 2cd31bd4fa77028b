# Two accepted losses of the metadata gave the same cut ids

Found by the outside check of f5f98ea.

**How it showed.** It was found by reading, and staged in a test: a loss is accepted on one voter, and then another on a voter that missed the first.

**Cause.** Each loss added a million to the survivor's own term, and cut ids started from the number of millions. Both histories so had the same ids, versions
and number of their rescue. A node or a client that had seen the first would take the second's cuts for old ones.

**Fix.** A loss starts an `Era` that is above every version and term that any node in reach knows of, and no lower than the wall clock's count of seconds. Terms,
versions and cut ids all start from a million times that number, and the rescue takes it as its own.

**Test.** `AcceptedLossTest.aSecondLossOfMetadata…` failed before the fix.

**Cost.** After a loss, cut ids and the metadata's version have 15 digits. They stay below 2^53.

**When the clock cannot tell.** If no node in reach saw the earlier loss, only the clock tells of it. That fails if the clock was set back, or if that loss came soon after a third and so ran
ahead of the clock. Two things then went wrong, and are mended.
- Wherever the clock was behind, both losses took the very same era. Such an era now has a random number under 1,000 added, so the two meet once in a thousand times. The price is that an era can run 34 minutes
  ahead of the clock, and not 17. `twoLossesThatTheClockCannotTellApartHaveDifferentEras` failed without it.
- A `min_cut` from the forgotten history could be far above all the new ids, and every query that named it failed. Whoever names a cut had it before the query began, so after a loss any cut from after that
  meets it, as for `latest`. An old id that the new ones reach again does no harm either, since the new cut is the later. Views are kept by epochs and sequence numbers, and not by ids.
  `CutServiceTest.aCutOfAHistory…` and `SessionTest.aHeldCutMeets…` failed before. In a cluster that has had a loss, an id that was made up is met in the same way, and no longer waited for.

**What is left.** The second era can still be the lower. Ids then fall, which a client sees if it compares them itself. And if the first survivor returns with its disk, its history is taken for the newer. We staged that: an index
that had been created since the second loss left the metadata, and its replicas were moved to `forgotten/`.

We think that this cannot be fixed. The second survivor has the same disk, hears the same from its peers, and reads a clock that says no more than the first one's did. Whatever it works out from those, the first could have too, and chance
makes it the lower half the time. When the two meet, all that they hold is just as it would be had the losses come in the other order, with a right clock. `AcceptedLossTest.expectedToFail…` shows it.

**Attacked.** Someone else read the first fix for siblings and new failures, and found none.

The random number was attacked later, and had made one case worse. With right clocks, a loss 17 to 34 minutes after a third could now get a lower era than one between them that it had missed. So while the clock is past the last known era, the next
rises with it, at half its pace, and chance is left for a clock that is behind that era. Of two losses that know the same third, the later is now the higher if they are 2 s apart. `ofTwoLossesSoonAfterAThird…` failed before. The price is that a loss in
those 17 minutes runs up to 8 minutes ahead of the clock, which matters only to a further loss that misses it and the third too.

`min_cut` was attacked with random faults after a loss, each query naming the newest cut that any node had given. In 1,000 seeds none got a lower one (`CutSimulationTest.afterALoss…`). Ids are given in the order of the metadata's log, so a cut with a lower id
is never from after the query began.

**With right clocks too.** An independent check of that last change found that it still let an era run ahead (`repro/fixed/quick_losses_outrank_a_later_one.py`). Of two quick losses the second skipped 1,000 numbers. A third, whose survivor had missed both, went by the clock and so was lower.
When the first survivor returned, an index that had been created since was set aside. An era now takes the clock's number whenever the clock has reached the last known era, and skips only if it has not. That replaces the rising at half pace.
`withRightClocksTheLatestLoss…` failed before. The price falls on wrong clocks: if one is set back to within minutes after the start of an era that is months old, cut ids can fall.

**Attacked.** That find was made on four real nodes, twice. With one loss in place of the two quick ones, the index stayed. The check also reviewed the changed tests, before this last fix:
every assertion that `AcceptedLossTest` had at bcb5404 was still there. The story after a loss is newer than that, and CI runs 80 of its 1,000 seeds.

**Attacked.** With right clocks, the script passed again, and the eras rose through five losses in four minutes on real nodes, four of them interrupted by a survivor's pause. Cut ids rose with them. Wrong clocks were only read. Nothing was found.

**Later.** The argument above is right, but the two need no order. [Histories](../histories.md) are compared by descent, and the era only seeds numbers.
