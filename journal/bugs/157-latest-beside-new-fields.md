# A `latest` query never ended while fields kept coming

**How it showed.** A model's independent test found it (`repro/fixed/latest_query_beside_new_fields.py`). Counts timed out beside a feed that brought a new field every 50 ms.

**Cause.** A plan that was older than the mapping dropped its cut, and waited for another.

**Fix.** If only fields were added, the query is planned again and keeps its cut. That plan is from a state after the cut, so later fields do not matter to it.

**Tests.** `CutAndCatalogTest.newFieldsCostNoSecondCut`. The script says `ok`.

**Cost.** None.
