# Beside one slow node, a write with a new field through a sound node took up to 12.6 s (871)

Found by a model's independent test.

**How it showed.** One follower had a round trip of 3.4 s. Six documents, each with a new dynamic field, went through a sound node a second apart. They took 6 to 12.6 s, where promise 6 allows 5. 5ab525a0 has it too.

**The cause.** Such a write waited as `PUT /_mapping` does: three times for up to 3 s until every responsive node had the newest state, and then until every node had the field or had lost its lease of 10 s.

**The fix.** It waits for the other nodes for half a second at most. The [reason for the long wait](woken-node-misses-field.md) does not hold for a field that comes with a write:

- A query on a node that lags reads a cut from before that write, or first fetches a state that is as new as its cut.
- `GET /_mapping` asks the metadata's leader, and so does a statement that names an unknown column.
- A writer that lacks the field offers it, and learns its type. The groups have it before the write is sent.
- A second write of that field never waited, and so could be answered before the first.

**Tests.** `AdminTest.theFieldsOfAWriteWaitForNoSilentNodesLease` failed before, as did `slow_node_holds_up_new_fields.py`.

**Cost.** On a node that has not heard the metadata for over half a second, `SELECT *` at a cut from before the write lacks that column. `PUT /_mapping` waits as before.
