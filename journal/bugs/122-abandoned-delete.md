# A deletion that its client gave up removed the next index of that name

Found by a model's independent test of the cluster, at fd08bf64.

**How it showed.** A client timed out on a paused node, and deleted, created and filled the index through another. The first woke and deleted the new index (`abandoned_delete_removes_the_next_index.py`).

**The cause.** The node ran a request from a closed connection, and deleted by name in the newest state.

**The fix.** No HTTP request begins once its connection is known to have closed. A deletion notes which index the node knows, asks again whether its client is there, and names that uuid in its entry.
If the name has another index by then, it gets 503.

That left a race: behind a proxy the connection seems open, and a woken node may hear of the new index before it runs the request. A login that waits for its lease always does.
So a deletion means only an index that the node knew when it read the request (`KnownIndices`). One that it hears of while it catches up from a pause of over a second counts as known 3 s later, and a further pause starts that time again.

**The test.** `LateChangesTest.aDeletionSparesTheNextIndexOfItsName` and `aRequestThatMayHaveWaitedThroughAPause…`. Only the scripts cover the connection, closed or open (`delete_behind_a_proxy_removes_the_next_index.py`).

**The cost.** A call to the metadata's leader for each deletion, and a field of wire level 8. A node that has not yet heard of an index refuses to delete it, and so does one that has just woken to it. A client that hangs up without waiting may have nothing applied.

**What is left.** A proxy that holds a request itself, and passes it on later, makes a new request of it. No node can tell that from one that is meant, so it deletes the index that has the name by then.
Only keeping every deleted index's files would help there, and then a deletion would free no room. [Other requests](189-abandoned-requests.md) are not bound to what the node knew.
