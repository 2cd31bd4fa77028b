# A folder's failed sync was taken for success

Found by a model's independent test of the outside libraries' edges, at fd08bf64.

**How it showed.** `repro/fixed/failed_sync_of_a_folder_is_ignored.py`: after EIO and a power cut, an acknowledged snapshot had failed, and a deleted one was back.

**Cause.** Lucene's `IOUtils.fsync` ignores a folder's errors unless assertions are on. Logs, checkpoints, replicas' folders and
repositories all used it, and so does Lucene's own commit, through `syncMetaData`.

**Fix.** `Durable.syncFolder` throws, and replaces every such call. Shards and join indices open a `MappedFolder`, whose `syncMetaData` uses it.

**Test.** `DurableTest`, on a folder that the kernel refuses to sync.

**Cost.** A data folder or repository needs a file system that can sync folders.

**Left.** The syncs inside Ratis were not examined.

**Later.** A mark whose sync had failed passed for done at the next try, since its file was there. `Durable.mark` syncs it again (`DurableTest.soIsASecondTryAtAMark`).
