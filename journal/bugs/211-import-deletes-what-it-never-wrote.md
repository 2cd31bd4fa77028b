# `import` deleted documents that it never wrote

**Found by** a model's independent test of the operator's tools. The fix of bug 129 caused it.

**How it showed.** A writer put 3,000 documents on both sides, and a job deleted 1,000 in OpenSearch alone during the import. The import wrote none, deleted those 1,000 in the copy, and exited with 0.

**Cause.** It noted a whole page before it sent it, and knew its own writes by id, version and source. A writer's document has the same three.

**Fix.** It notes only the writes that the copy confirmed to it, each with its sequence number.

**Not chosen.** To look the page up first leaves a race with writers. To strike out the refused ids afterwards fails if the import is killed in between.

**Tests.** `ImportTest.aDocumentThatAWriterPutThereIsNotTakenBack`, which failed without the fix, and `import_deletes_what_it_never_wrote.py`.

**Cost.** A write whose answer was lost, or that a killed import had yet to note, is not taken back. If OpenSearch has deleted that document, it is named, and the exit code is 1.
