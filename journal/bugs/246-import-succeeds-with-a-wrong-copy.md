# Beside writers, `import` exited with 0 though the copy was wrong

**Found by** a model's independent reading of the importer, and then staged beside OpenSearch.

| how it showed | cause | fix |
| --- | --- | --- |
| A document that reached only OpenSearch, after its shard had been read, was missing in silence | Counts say nothing beside writers, and only the copy's ids were looked up in the source | If the source moves, it is read once more and each document is compared |
| The source made a document anew at a lower external version. The import called its own outdated one `kept` | Any higher version was taken for a write on its way to OpenSearch | That excuse holds only while the source's document is older than the import |

**Not chosen.** To write over the outdated document by its sequence number leaves the higher version, so the copy would refuse the writer's next changes. It is named, and the exit code is 1.

**Tests.** `ImportTest.whatTheCopyLacksIsNamedBesideWriters` and `itsOwnOutdatedDocumentIsNotKeptForItsHigherVersion`. Both failed without the fix.

**Cost.** Beside writers, both sides are read once more, which was not timed. A write that comes here first, and takes over 15 s to reach OpenSearch, counts as a difference if its document has changed there during the import.

**Left.** A write or delete that only the copy took, of a document that is older than the import, is still named as `kept` with exit code 0 while the source moves. It looks the same as one that is on its way. So does what an earlier, finished import named and nobody mended. A run with the writers paused counts both.
