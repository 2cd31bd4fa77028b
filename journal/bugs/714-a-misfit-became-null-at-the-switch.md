# A value that did not fit became NULL at the switch

Found by a model's independent test of reshapes.

**How it showed.** A dynamic field first came during a reshape, and then got a sub-field that its value did not fit. A query of that failed with 42804 before the switch, and counted 0 after it.

**The cause.** A shard takes a dynamic field, with the sub-fields that come with it, to be as old as its first value. The follower got the holder's new fields up to 5 s after the copies that had them.

**The fix.** After it has read a page, the copier fetches the newest metadata, and writes the page with all the fields that the holder has there.
The same mistake could make an error a guess: an ambiguous date in a [late field](712-guessed-dates.md) is a misfit, but the follower's field is not late. So the copier asks the holder's groups which fields of dates are late, and reads those as a client's write.

**The test.** `ReshapeTest.aCopyNeverComesBeforeItsFields` and `soIsOneThatIsOlderThanItsField`.

**Cost.** One call to the metadata's leader, which is the same node, for each page that has changes.
