# A statement changed its meaning within `REPEATABLE READ`

**Found by** a model's independent test of the fixes to cuts, as two leads.

| how it showed | cause | fix |
| --- | --- | --- |
| A `NATURAL JOIN` gained a key, and so lost rows, when a write mapped a new field. `*` and a subquery's bare names could change too. | The transaction held its cut, aliases and views, but not its fields. | It keeps the fields of each index as it first read them, which is what PostgreSQL's locks come to. |
| After a view of `VALUES`, a transaction read new rows through views that had since been replaced. | It held the views at once, and took its cut only for the first index. | It takes the cut before it holds the views. |

**Options.** To hold the fields of every index at the cut would refuse a field that PostgreSQL shows, in a table not yet read. To renew the unread views at the cut would break the promise that they are kept.

**A bug of the fix.** At first a later field could not even be named, which `LateFieldsTest` caught. A statement that fails under the held fields, or whose view has a later one, is now bound by the present ones, and its indices are held so from then on.

**Tests.** `CutAndCatalogTest.anIndexThatWasReadGainsNoField…` and `heldViewsAreNoOlderThanTheCut`.

**Cost.** Such a view now waits for a cut, and an index that is made after it gets 40001, as after any first query.
