# Beside writers, `import` exited with 0 though the copy was wrong

**Found by** a model's independent reading of the importer, and then staged beside OpenSearch.

| how it showed | cause | what was tried first |
| --- | --- | --- |
| A document that reached only OpenSearch, after its shard had been read, was missing in silence | Counts say nothing beside writers, and only the copy's ids were looked up in the source | To compare each document if the source moves |
| The source made a document anew at a lower external version. The import called its own outdated one `kept` | Any higher version was taken for a write on its way to OpenSearch | To excuse only a document that is older than the import |
| The next run called that document `kept`, and exited with 0 | It was older than that run | To keep the first start in the progress file. That failed if the file was lost |
| A write or delete that only the copy took was `kept` | The same excuse | |
| A document that writers kept updating lacked a field, and was not named | Any write that reached the copy ended the doubt | |
| A write that only the copy took after its page went unnoticed, if the source then rested | Equal counts were believed | |

**Fix.** Versions and ages excuse nothing any more. Every run ends by comparing each document, and watches those that differ, once a second, until they are the same on both sides.
`Difference` follows each field by itself. If one side keeps a value for 15 looks that the other lacks, the document is named and the exit code is 1. With the source at rest, five looks do.
The verdict no longer rests on the progress file. `kept`, the comparisons during the copy and the rewinding of that file are gone.

**Not chosen.** To write over the outdated document by its sequence number leaves the higher version, so the copy would refuse the writer's next changes.
To fail for each document that is never seen equal would fail every import beside a fast counter, since the two sides cannot be read at one instant.

**Tests.** In `ImportTest`: `writesToOneFieldExcuseNoOther`, `whatOnlyTheCopyTookAfterItsPageIsNamed`, `whatTheCopyLacksIsNamedBesideWriters` and `itsOwnOutdatedDocumentIsNotKeptForItsHigherVersion`. Also `repro/fixed/import_excuses_a_busy_document.py`.
`aCopyEqualsItsSourceAfterACrashAmidWritesAndDeletes` had demanded exit code 0 while 100 documents differed. It now demands that just those are named, and exit code 0 beside writers once OpenSearch has them.

**Cost.** Both sides are read once more, also if nothing writes. A write that takes over 15 s from one side to the other gives exit code 1. A document that never rests holds up the end by 30 s.

**The rest.** A value that both sides keep changing throughout those 30 s cannot be compared. Its document was named as `busy`, and the exit code was 0, also if the two sides never had the same value.
That is no proof, so the exit code is now 3. It is not 1, since nothing was seen to differ, and the index gets its usual `gc_deletes` back.
`--compare ID` then settles those documents in seconds, so their writers need not pause for a whole run. The test is `ImportTest.aDocumentThatWasNeverSeenEqualIsNoSuccess`.
