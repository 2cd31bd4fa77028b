# `load` applied an update with an upsert twice

**Found by** a model's independent test of the operator's tools. After a node's death 5,000 of 60,000 documents had their `doc` merged into their own `upsert`, and the load exited with 0. A second run did that to all that the first had reached.

**Cause.** An action whose reply was lost was sent again, as if both copies said the same.

**Fix, within a run.** Such an update is first sent with an empty `doc` and no `upsert`. That changes nothing, needs no right to read, and says whether the document exists. Then goes either a `create` of the `upsert` or the `doc` alone, and each of those can be repeated.
A `create` that surely meets another writer's document becomes the merge. A conditional action that is refused after a lost reply is reported as perhaps applied.

**Fix, between runs.** Before any change, `Upserts` reads the documents that such updates would find. If one equals its `upsert`, but for the keys that the file's later updates set, an earlier run may have stored it, and the user is asked: `--rerun` or `--no-rerun`.
At first any document with several actions counted, so `--rerun` dropped the first update of one that was there before. A model's independent test found that (892).
Yesterday's file can leave the very same document, so no program can tell.

| not chosen | why |
| --- | --- |
| To stop when a reply is lost | A load is promised to survive the loss of a node |
| `create` first, and compare on a conflict | After a lost reply, an equal document may be this action's or the previous one's |
| A mark of progress in the index | A document would be a row, a tombstone expires, and `_meta` needs an admin |

**Tests.** `LoadTest.anUpsertIsAppliedOnceWhicheverReplyIsLost`, and `load_applies_an_upsert_twice.py` with and without `again`.

**Cost.** Such updates take two requests in place of one, and one read if the index exists. A daily file whose upserts are constants needs `--no-rerun`.
