# A page gets 409 at the id of a cut with two names

Found by a model's independent check of the promises, at fd08bf64. **Open:** no fix was tried.

**How it showed.** `repro/named_cuts_share_an_id.py`, in one run of one. A cut is named twice, for different indices. After 45 s, the id that a first page names does not serve the second.

**Cause, by reading.** `AskedCut` takes the first named cut with that id, whether or not it covers the query's indices.
