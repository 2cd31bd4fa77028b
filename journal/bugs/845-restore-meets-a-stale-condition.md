# A restored index meets a condition on another version, so an acknowledged write is replaced (845, open)

Found by a model's independent test. This is its report.

- **Script:** `restore_meets_a_stale_condition.py`, and the same with `snapshot`.
- **Kind:** a lost update, with status 200.
- **It takes** a restore under the old name, and a client that holds an `if_seq_no` from before it, as a queue of retries or an open form does. The numbers must coincide, which is likely only in small shards, or for a hot document.
- **Promise:** W4 (no condition on a lost version is met, and no two writers win from one version). `accept-data-loss` and a reshape both raise the term for this reason. The manual says only that a backup does not keep sequence numbers. One may hold that a restored index is another index, but a document's condition cannot name a uuid, and nothing warns of this.

**What happens.** A client reads a balance of 100, at number 0 of term 1. Another writes 150, and the first one's conditional write gets 409. After `backup`, a deletion and `restore`, the 150 has number 0 of term 1. The same write now gets 200, and replaces it.
With `snapshot`, the client has read a version from after the snapshot, at number 1 of term 2. After the restore another client's write gets number 1 of term 2, and the stale condition is met. The original had been restarted once, which gave it term 2.

**Cause, read.** A restored index is made in epoch 0 (`Restore.plan`, `Adoptions.begin`, and a plain creation for a backup), so its terms begin again at 1, or at 2 after `Seed.START`. `withRowsOfEpoch` only notes the epoch for a later loss.

**Runs:** 2 of 2, and 2 of 2 with `snapshot`. The control, with a reshape in place of the restore, gets 409 and says ok.

**Suggested fix.** From level 9 on, begin a restored or adopted index in an epoch above its source's `lastEpoch`, which a backup would have to record. Best is one above that of any index that has had the name.

**Where else, by reading.** `adopt --accept-data-loss` under the old name gives lost versions' numbers again in the same way.
