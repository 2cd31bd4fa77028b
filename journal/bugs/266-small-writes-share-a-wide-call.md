# Other clients' small writes waited with a large document, and were refused with it

Found by a model's independent check of clients' records against the promises.

**How it showed.** Beside twelve senders of 4 MB texts, writes of 14 bytes through the same node took up to 15 s, and dozens got 429 (`small_writes_wait_with_a_large_document.py`).

**The cause.** Bulks that come to a node together share one call to a leader, whose gate parks or refuses a call as a whole.

**The fix.** A chunk with a document of over 1 MB has a call to itself.

**The test.** `WideCallTest`.

**The cost.** At most one more call for each such document.

**What is left.** The writes of its own bulk to the same group still wait and fail with it, since they keep their order.
