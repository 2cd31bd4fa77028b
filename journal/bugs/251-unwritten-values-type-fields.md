# Values that were not written, or not yet, gave dynamic fields their types

**Found by** a model's independent comparison with OpenSearch. **It is open:** the fix below (6afe352f) was taken out.

| how it showed | cause | fix |
| --- | --- | --- |
| An unused `upsert`, or an update that got 404, typed a field, and a later document got 400 | Fields are mapped before a shard says which part it writes | An update that brings a field has its document looked up first (`UsedSources`) |
| `{"e":{}}` got 400 because of a later `{"e":1}` in its bulk | All of a slice's fields were mapped before any write | The slice is divided before a field that would refuse an earlier write |

**Not chosen.** To send an update first, and map only if its shard asks, would let later writes of the document pass it.

**Why it was taken out.** A model's independent test found two outages in it, each worse than the bug. fd08bf64 has neither.

- A field that only unused upserts have was never mapped, so each update of a document needed a round trip of its own. 5,000 took 89 s, against 0.6 (`repro/fixed/unused_upsert_field_stalls_bulks.py`).
- A divided bulk held a write to a healthy index for 20 s, behind another's lost shard (`repro/fixed/divided_bulk_waits_for_a_lost_shard.py`).

It also missed an update that fails its `if_seq_no`, the `doc` of an upsert that creates its document, and an update that follows a write of its document in one bulk.

**Test.** `FirstValuesTest` is expected to fail.
