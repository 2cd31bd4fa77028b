# `import` skipped documents of a shrunk index, and brought back deleted ones

**Found by** models' independent tests of feeds and of outside formats, beside OpenSearch 3.9. Of 30,000 documents 185 were missing, and of 200 erased ones up to 174 were back, with exit code 0.

| how it showed | cause | fix |
| --- | --- | --- |
| A shrunk index lost documents | Its sequence numbers repeat, and a page could end among them | A page is a range of numbers, believed only if the search had room to spare. That also covers a sort that leaves a hit out |
| What `_delete_by_query` removed came back | It leaves no tombstone for a document that has yet to arrive | `SentPages` notes [what it has written](211-import-deletes-what-it-never-wrote.md) of each page. `ImportCheck` reads its ids again, and deletes what is gone there and unchanged here |
| A document that the copy already had could differ in silence, as after `external_gte` | Only counts were compared, and only at rest | Such documents are compared, and so are the ids. Each lasting difference is named |
| Tombstones lapsed though the copy had failed | `gc_deletes` was reset before the comparison | It is reset once both sides agree |
| A fifth sub-field called `keyword` matched nothing | Searches trust that name | It is mapped first. In a field that is full, a search of it gets 400 |
| Line breaks became spaces, nanoseconds were dropped, and a comment stopped everything | | The first are kept, and the others reject their document by name |
| The first node of `--http` had to be up | | `Gateways`, shared with `load` |

**Tests.** `ImportTest`, with a real OpenSearch; `import_of_a_shrunk_index_skips_documents.py` and `import_brings_back_what_a_query_deleted.py`.

**Not chosen.** To refuse `_delete_by_query` during an import would stop what the manual tells writers to do. To delete every id that the source lacks would destroy confirmed writes
if an import were run after the writers had moved.

**Cost.** OpenSearch gives each page's ids once more, and each source is parsed once more. Beside writers, or if the counts differ, every id of the copy is looked up too. None of that was timed.

## A `create` that met an outdated document

A writer deleted a document by a query and created it again. The copy answered 409, since the import had just written the old one. That was then deleted, or kept for the newer because its version was higher.
Now the check reads the source again after it has deleted, and writes what it finds over its own document or tombstone, on a condition that any writer's change breaks. It checks those writes in turn, and after three rounds names what still differs.
`ImportTest.aCreateThatMetTheImportsOutdatedDocumentIsCopied` failed without that.

A writer's own document is never replaced. Beside writers, one whose version is not below the source's may still be on its way there, and no reading of the two sides can tell. It was named as `kept`, until [bug 246](246-import-succeeds-with-a-wrong-copy.md) made it count.

## A deleted document showed until the next check

The deletion found nothing in the copy, and it may come between any reading of the source and the write.

**Fix.** An import reads in rounds (`ImportRound`). It gets a round's number, refreshes the source, and names that number in each write. A `_delete_by_query` of the index ends the rounds so far, in every group's log, before it takes its cut (`ImportRounds`).
So a document that was read before the source deleted it is either in that cut or refused, and the import reads a refused one again. A round outlasts the start of the next by 2 s, or a steady stream of deletions would refuse every page.

| option | why not |
| --- | --- |
| Refuse reads during the import | The manual lets them run |
| Log each query, and run it on later writes | A shard cannot run a query as it applies a write, and it would delete what was written again |

The shards now decide that no update is a `noop` during an import, by the mapping in their log. The node that took the request had gone by its own, which may be old.

**Tests.** `ImportTest.aDocumentThatAQueryDeletedNeverShows` and `ImportRoundsTest`.

**Cost.** Wire level 8. From `--prepare` until the copy ends, a deletion by query takes 2 s and two changes of the metadata more, so it needs the metadata's leader. At first those changes waited out a dead node's lease, for 11 to 13 s. Only the groups need them.

**Left.** An import that began below wire level 8 has no rounds, and names such documents. A document whose array of objects holds a nested field is rejected by name.
