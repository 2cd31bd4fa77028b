# A restore moved dates that were written before `finish-upgrade` (open)

**Found by** a model's independent test of the operator's tools. The fixes of [K18](k18-zone-rules-differ.md) and [230](230-zone-names-shift-dates.md) caused it.

**How it showed.** `12:00 PST` in July moved by an hour, and `12:00:00` under `hh||HH` by twelve. The tool said "equal to the backup" (`repro/open/restore_shifts_earlier_dates.py`).

**Cause.** A row's dates go by the rules that it was written under. A backup did not keep which, and a restore wrote every row under the new ones.

**A fix that is not applied** is in [this patch](257-file-earlier-rows-apart.patch). It adds a field to a message, and was ready only after messages were frozen for the final tests. With it, a shard's list of tombstones also says at which sequence number its new rules begin, and the backup files the documents before that apart. In a backup of an earlier format, all are such.
The restore sends them first, while the index's `_meta` says so, and leaders log those writes as they would below wire level 8. What an entry does is unchanged.

**Not chosen.** To write offsets into the sources would change `_source`. An option of the field cannot serve an index that has rows of both kinds.

**Tests.** The script is expected to fail. With the patch it said `ok`, the patch's case of `BackupTest` passed, and five restores in a model's independent test matched in every column.

**The patch's cost.** A skippable field of wire level 8. Restored earlier rows go by each node's JDK, as their originals did. A field that some later document does not fit is mapped after all the earlier ones, which then have it only in their sources.

**What it would leave,** by reading. Behind a load balancer, a node that has yet to hear of the change of `_meta` could pass the first later documents on as earlier ones.
