# Two dashboards that take turns drop the only join index (901, open)

Found by a model's independent test of [the rules for room](../join-index-room.md), which brought it in.

**How it showed.** On a node with room for one join index, orders were joined in turns of 10 to 14 s to two unrelated small indices. All rows were copied again in 6 of 6 turns. No answer was wrong.

**The cause,** by reading. An index whose key has the same name, and about as many values, is taken for a new edition after a lull of 2 s. It inherits the rows, finds them scattered, and drops them for lack of room to lay them out beside the old ones.

**Tried.** `two_dashboards_drop_the_join_index.py` said `ok` twice on data of its own, so what else it takes is not known. The finder's data had shared and NULL keys, and `_id` in the join index.
A change that keeps inherited rows for 30 s before it drops them, in `ProjectionMaintainer.buildAfresh`, was written and not kept, since nothing failed without it.
