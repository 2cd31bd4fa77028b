# Many reads of one wide document ended nodes

Found by the developers, in their own tests and reviews.

**How it showed.** `reads_of_a_wide_document_end_nodes.py`: 150 `GET`s at once of a document of 15 MB ended two of three nodes of 1 GB.

**Cause.** Nothing was charged for a document that was read, at the leader or at the node that asked.

**Fix.** It comes from the [refused work](../refused-work.md). A leader answers a `GET` of more than 256 KB with the size alone. The asking node charges that to the request, and asks again.
The leader charges the document until it hands it over, and refuses while a quarter of its room for writes is in use. The reply is written in pieces.

**Tests.** `WideReadTest` failed with the leader's check turned off. `HungryTest.aWideDocumentIsReadBackWhole` guards the pieces. The script says `ok`.

**Cost.** A wide document takes two calls, and is read twice. Its `GET` can now get 429. The call has an added field, and the new kind of reply goes only to a node that sent it.

**What is left.** The leader reads the document to learn its size, uncharged, on as many threads as it has for reads.

**Attacked.** Six clients read one document for a minute from three nodes of 512 MB, while it was rewritten 230 times at sizes from 10 bytes to 3 MB, with characters of one to four bytes. Each node was paused in turn for 6 s.
Of 4,401 answers, 1,800 of them wide, none was stale, torn or refused.
