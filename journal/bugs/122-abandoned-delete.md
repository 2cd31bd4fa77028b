# A deletion that its client gave up removed the next index of that name

Found by a model's independent test of the cluster, at fd08bf64.

**How it showed.** A client timed out on a paused node, and deleted, created and filled the index through another. The first woke and deleted the new index (`abandoned_delete_removes_the_next_index.py`).

**The cause.** The node ran a request from a closed connection, and deleted by name in the newest state.

**The fix.** No HTTP request begins once its connection is known to have closed. A deletion notes which index the node knows, asks again whether its client is there, and names that uuid in its entry.
If the name has another index by then, it gets 503.

**The test.** `LateChangesTest.aDeletionSparesTheNextIndexOfItsName`. Only the script covers the closed connection.

**The cost.** A call to the metadata's leader for each deletion, and a field of wire level 8. A node that has not yet heard of an index refuses to delete it. A client that hangs up without waiting may have nothing applied.

**What is left.** A request that waited in a paused node's socket looks new. If its connection seems open, as behind a proxy, and the node hears of the new index before it reads the request, that index is still deleted, with its last copy.
Ending that needs a node to refuse deletions that may have waited through a pause, or to keep the files for a while. Other requests, and SQL, are not bound to what the node knew.
