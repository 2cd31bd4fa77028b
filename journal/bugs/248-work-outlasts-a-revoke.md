# A deletion through an alias, and a cursor on the catalog, outlasted a `REVOKE`

**Found by** a model's independent test of rights.

| how it showed | cause | fix |
| --- | --- | --- |
| `_delete_by_query` deleted 100 of 100 documents though the right to its alias was revoked after the first few | Each batch asked only for the right to the index | It asks for all that the request needed at its start |
| A cursor on `information_schema.columns` gave the columns of a table that was hidden by then | The catalog's rows are constants of the plan, and a fetch checked only the indices that it scans | A fetch needs the rights to see and to read that the caller had when the statement began, or that of the cluster's admin |

**Tests.** `DiscretionTest.aDeletionThroughAnAliasEndsWithTheRightToThat` and `StaleRightsTest.aCursorOnTheCatalogEndsOnceATableIsHidden`. Both failed without the fix.

**Cost.** Such a cursor fails with 42501 even if none of its remaining rows is about the hidden table.
