# Beside writers, `import` exited with 0 though the copy was wrong

**Found by** a model's independent reading of the importer, and then staged beside OpenSearch.

| how it showed | cause | fix |
| --- | --- | --- |
| A document that reached only OpenSearch, after its shard had been read, was missing in silence | Counts say nothing beside writers, and only the copy's ids were looked up in the source | If the source moves, it is read once more and each document is compared |
| The source made a document anew at a lower external version. The import called its own outdated one `kept` | Any higher version was taken for a write on its way to OpenSearch | That excuse holds only while the source's document is older than the import |
| The next run called that document `kept`, and exited with 0. A model's independent reading of the first fix found this | A run that failed deleted its progress file, so the document was older than the next one | The file is rewound, and keeps the first start until a run exits with 0 |
| The advised write on both sides got 409 in the copy | Its external version was below the copy's | The copy's version is printed. The advice is to go above it, or to import into a new index |

**Not chosen.** To write over the outdated document by its sequence number leaves the higher version, so the copy would refuse the writer's next changes. It is named, and the exit code is 1.

**Tests.** `ImportTest.whatTheCopyLacksIsNamedBesideWriters` and `itsOwnOutdatedDocumentIsNotKeptForItsHigherVersion`. Both failed without the fix. The second also runs the import again, unmended and then mended as advised.

**Cost.** Beside writers, both sides are read once more, which was not timed. A write that comes here first, and takes over 15 s to reach OpenSearch, counts as a difference if its document has changed there during the import. A run after a failed one reads what was written since the first start with one thread for each shard.

**Left.** A write or delete that only the copy took, of a document that is older than the import, is still named as `kept` with exit code 0 while the source moves. It looks the same as one that is on its way. So does what an earlier run named, if its progress file is lost or `--external-versions` is switched. A run with the writers paused counts both.
