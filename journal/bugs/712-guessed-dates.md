# A late field and an update guessed at an ambiguous date (712)

Found by a model's independent test of the core, with `late_field_guesses_an_ambiguous_date.py` and `update_takes_an_ambiguous_date.py`.

**How it showed.** `PUT` refuses `2024-01-15 10:00 IST`. An update stored it as 10:00 UTC, which is none of its meanings. So did a field that was mapped after the document, and `_delete_by_query` went by that.

**The cause.** Every reading of a stored source fell back on the JDK's guess, which is meant for a date that an import or an earlier build had accepted in that field.

**The fix.** There is one reading, and it notes a guess as it notes a misfit.
- In a field that is younger than some of the shard's rows, a guess is a misfit: queries name the document. That holds under the field's `ignore_malformed` too, as it does for a write. Only the session's setting reads the guess.
- From wire level 10 on, an update whose merged source needs a guess has its patch read as a `PUT` would be.
- A backup first asks whether some field of dates has a misfit. The restore then maps all fields after the documents, so that it is one again.
  At first it asked after the copy, which failed every backup of over ten minutes (890), and only for an ambiguous date, which another misfit can hide (891). A model's independent test found both.
- What earlier builds found of late dates is forgotten once. New commits write those numbers with a plus sign, which 5ab525a0 reads too.
  A reader of an empty shard finds -1, which was at first written as `+-1`, so the shard would not open. The fault check caught that in a restore.

**A first fix was undone.** It read such a date as NULL, by a scoped value around every reading. A model's independent test broke that three ways. A restore compares instants, so a backup with a nested late date
could not be restored (862), and nor could an earlier release's, which records the guess (863). And during an upgrade an update stored the guess on old replicas and NULL on new ones, for good (864).
So the columns keep what the releases store, and only the check is new.

| option | why not |
| --- | --- |
| Test only the rows that are older than the field | An update of another field carries the date into a new row, and a shard does not record where a row came from |
| An option on late fields, in the mapping | It would mend no field that exists, and a restore, which maps fields late, would be refused its documents |
| Check the patch before it is logged | A field can be mapped between that check and the entry |

**Tests.** `OneReadingTest`, `FittingFieldsTest`, and `BackupTest.anAmbiguousDate…`.

**The cost.** An ambiguous date that `import` or a restore brings to a late field may be an error when it is read, where it was a guess. A backup counts each column of dates once more. A restore maps the first that has a misfit after the documents, with all later fields. At first it mapped every field so, which made an error of a guess that an earlier field had accepted (`WholeCopiesTest.aGuessThatAField…`). After the upgrade, the first query of a late date field parses the sources once more.

**Left.** A restore also maps late the fields after one that some document's value is too long for, since a backup tells a document's age by its NULLs. An accepted guess in those is then an error (`WholeCopiesTest.expectedToFail…`). Until `finish-upgrade` an update still takes such a date. Rows from below wire level 8 are read as their build did, in late fields too.
