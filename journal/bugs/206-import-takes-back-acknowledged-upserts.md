# `import` deleted documents whose upserts had been confirmed

**Found by** a model's independent test of the fix of bug 129, which caused it. During a copy, a job deleted 3,000 documents by a query and sent them again with `doc_as_upsert`.
All got 2xx, and the import then deleted 980.

**Cause.** The import takes back what it wrote and the source no longer has, on condition of the document's sequence number. An update that changes nothing was a `noop`, which keeps that number.

**Fix.** While an index is being imported, [its shards](129-import-skips-or-revives-documents.md) turn `detect_noop` off. So every confirmed write changes the number, and the delete is refused.
Below wire level 8 an older node may still answer `noop`, so there the import deletes nothing and names the documents.
It also compares again what it took back, and no longer takes its own tombstone for a writer's newer delete.

**Tests.** `ImportTest.anUpsertThatChangesNothingIsNotTakenBack` and `import_takes_back_acknowledged_upserts.py`. The path below wire level 8 has none.

**Not chosen.** To read the source again and put documents back: a confirmed one would be missing meanwhile, and for good if the import died then. To delete nothing would bring back bug 129.

**Cost.** During an import, such an update is written and answers `updated`. It raises the version here and not in OpenSearch, which matters to writers that mix updates with external versions.
