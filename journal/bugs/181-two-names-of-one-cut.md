# A page gets 409 at the id of a cut with two names

Found by a model's independent check of the promises, at fd08bf64.

**How it showed.** `repro/fixed/named_cuts_share_an_id.py`, in one run of one. A cut is named twice, for different indices. After 45 s, the id that a first page names does not serve the second.

**Cause.** `AskedCut` took the first named cut with that id, whether or not it covered the query's indices.

**Fix.** It prefers one that does, at no cost.

**Test.** `CutAndCatalogTest.anIdServesTheIndicesOfEachOfItsNames`.
