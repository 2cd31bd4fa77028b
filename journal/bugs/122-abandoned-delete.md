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

**The race that is left, and why.** A proxy may hold a request itself, and pass it on later. Take two runs. In one, that happens to a `DELETE`. In the other, the client sends the same bytes at the later time, and means them.
Every node sees the same in both, and the second must delete. So the first does too (`held_back_delete_takes_the_next_index.py`). Only a request that names what it saw could differ, and OpenSearch's clients send none for an index.

**It destroys no last copy.** The replicas of a deleted index move to `deleted/`, where `cutline salvage` reads them (`DeletionTest.aDeletionThatWasNotMeant…`, `DeletedReplicasTest`, and that script with `salvage`).

| they go | why |
| --- | --- |
| after a day | Proxies hold a request for minutes. A deletion should erase in the end. The day is by the process's own clock, since a wall clock may say anything, so a restart begins it again. |
| when the disk gets short | Otherwise a deletion would not mend a full disk. Placement counts their room as free. |

That costs disk, and deleted documents stay readable to the node's account for that long. Only the chosen rule was built.

**What is left.** On a disk that is short, the files go at once. A held-back write replaces its document, and a held-back deletion of a snapshot or a named cut releases it, with nothing kept. [Other requests](189-abandoned-requests.md) are not bound to what the node knew.

## A write that follows a hang-up at once

A write or a change that lay in a link for under 2 s still replaced its client's next one, and outlived a `_delete_by_query`. 09c368c4 showed each in 3 of 3 tries
(`repro/fixed/write_in_a_slow_link_outlives_its_client.py`). [Tickets](../tickets.md) end that, once the node has seen the connection close.

## A named cut

Its deletion was not bound to what the node knew, so one that had waited at a paused node could release the next cut of that name (`held_delete_releases_the_next_cut.py`). It now goes by `KnownIndices`, as an index's does (`LateChangesTest.norANamedCut`).
One that a proxy holds back itself still releases it. To keep a deleted cut for a day would keep its rows and block its indices' deletion, so it needs a way to list and purge such cuts, which is a feature.
