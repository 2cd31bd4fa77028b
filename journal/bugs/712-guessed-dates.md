# A late field and an update guessed at an ambiguous date (712)

Found by a model's independent test of the core, with `late_field_guesses_an_ambiguous_date.py` and `update_takes_an_ambiguous_date.py`.

**How it showed.** `PUT` refuses `2024-01-15 10:00 IST`. An update stored it as 10:00 UTC, which is none of its meanings. So did a field that was mapped after the document, and `_delete_by_query` went by that.

**The cause.** Every reading of a stored source fell back on the JDK's guess, which is meant for a date that an import or an earlier build had accepted in that field.

**The fix.** `DateGuesses` says where a guess is allowed, and the shard binds it around every reading, so no caller chooses.
- A field that is younger than some of the shard's rows allows none. The date is a misfit there: queries name the document, and `ignore_malformed` reads NULL. A backup sees that NULL, so a restore keeps the field late.
- From wire level 10 on, an update whose merged source needs a guess has its patch read as a `PUT` would be.
- Replicas may know less or more of which fields are late, so that never decides whether a write is taken. A copy that brings a guess into a late field is stored, and the shard forgets that the field had fitted.
- What earlier builds found of late dates is forgotten once. New commits write those numbers with a plus sign, which 5ab525a0 reads too.

| option | why not |
| --- | --- |
| Test only the rows that are older than the field | An update of another field carries the date into a new row, and a shard does not record where a row came from |
| An option on late fields, in the mapping | It would mend no field that exists, and a restore, which maps fields late, would be refused its documents |
| Check the patch before it is logged | A field can be mapped between that check and the entry |

**Tests.** `OneReadingTest` and `FittingFieldsTest`. `ZoneEditionsTest` had asserted the guess in a late field, and now asserts NULL.

**The cost.** An ambiguous date that `import` brings to a late field is an error when it is read, where it was a guess. After the upgrade, the first query of a late date field parses the sources once more.

**Left.** Until `finish-upgrade` an update still takes such a date. Rows from below wire level 8 are read as their build did, in late fields too.
