# A join with a nested table needed a whole document's rows in memory (1042)

**Found by** a model's independent test of small heaps, with `nested_join_needs_a_whole_document_in_memory.py`.

**How it showed.** One order had a note of 30 KB and 10,000 lines. On a node of 1 GB, even a plain stream of its lines beside that note got 53200.

**The cause.** A scan's cursor was a document's number, so a page had to take all of a document's elements, each with its copy of the note.

**The fix.** From wire level 10 on, the cursor of a nested table has the element's number. Such cursors lie above all documents' numbers, so a scan that began below that level goes on.

**Tests.** The script, and `ManyElementsTest.aPageCanEndWithinADocument`.

**Left.** The finder saw signs that a parent's text is read anew for each element, which made texts of 3 MB slow. That was not traced.
