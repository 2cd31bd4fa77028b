# Values that were not written, or not yet, gave dynamic fields their types

**Found by** a model's independent comparison with OpenSearch.

| how it showed | cause | fix |
| --- | --- | --- |
| An unused `upsert`, or an update that got 404, typed a field, and a later document got 400 | Fields are mapped before a shard says which part it writes | An update that brings a field has its document looked up first (`UsedSources`) |
| `{"e":{}}` got 400 because of a later `{"e":1}` in its bulk | All of a slice's fields were mapped before any write | The slice is divided before a field that would refuse an earlier write |

**Not chosen.** To send an update first, and map only if its shard asks, would let later writes of the document pass it.

**Tests.** `FirstValuesTest`, whose three cases failed without the fix.

**Cost.** A read for each update that has an unmapped field, unless it is its own upsert. If another writer creates or deletes the document just then, the update may get 429. A slice with new fields is parsed several times more. None of that was timed.

**Left.** These still type fields, since they might have been written:

- The `doc` of an upsert that creates its document, though after the `upsert`. Otherwise all but one of racing upserts would get 429.
- Both parts of an update whose document an earlier item of its slice writes.
- An update that fails its `if_seq_no`.
