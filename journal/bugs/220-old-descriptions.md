# A node that was just cut off denied what others had acknowledged (220, rest of K23)

**Found by** a model's independent check of a record of requests.

**How it showed.** It gave an old mapping and old settings, 404 for a new index's shards, and 401 for a new user (`repro/fixed/cut_off_node_describes_an_old_state.py`, `repro/fixed/cut_off_node_goes_by_old_users.py new`). It also listed deleted indices.

**Cause.** Descriptions went by the lease, which not every change waits for. `_cat` fell back on the node's own state. Only a change that took something from a user waited.

**Fix.** Descriptions, `_cat/shards` and `_cat/indices` need a state that the leader has just confirmed, and otherwise get 503. A new user is acknowledged as any other change to users is.
A client's request asks twice while its node has its lease, since one try ends after 4 s and an election may take 5. That goes for [the SQL catalog](196-catalog-lacks-an-index.md) too.

**Test.** `DescriptionTest`, `LateChangesTest.aNodeKnowsTheLastState…`. Only the script covers `_cat`.

**Cost.** A call to the leader for each description. A new user waits some 10 s beside a silent node.

**Left.** Health and `cutline.cuts` must answer without a leader, and so go by the last state that the node heard (`repro/fixed/cut_off_node_names_a_deleted_index.py`). No fix is possible: a node that is cut off gets the same messages whether or not an index was deleted, and the deletion may not wait for it.
To name no index would be untrue in the other case, and would hide what holds cuts back, which those two are promised to tell. Such a node's health is red, and begins by saying that it reaches no leader.
*That was wrong, and [it is fixed](k23-names-without-a-lease.md).*
