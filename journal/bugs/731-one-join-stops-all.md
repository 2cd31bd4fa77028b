# One join by another key stopped all the usual joins (731)

**Found** by a model's independent test at the limit of memory. It is the cause of J17.

**How it showed.** `one_join_without_room_stops_all_joins.py`: a minute after one join of orders and buyers, the usual mix stood still, and a restart did not help. Rerun at 5ab525a0, 33% of the joins were answered, and none in the last 10 s.

**The cause.** A second join index that could never be built emptied the columns outside the heap, and kept their room free for as long as its demand lived, which was a day.

**The fix.** Room is [granted before a key is learnt](../join-index-room.md). A further join index must fit beside the columns in use, and one that is refused holds and reserves nothing. A grant that proves too small is given back for ten minutes. One query no longer takes the room of a join index that was idle over a night.

With `restart` the script found a second fault. A join index that had gained columns was not saved again for ten minutes, nor at a stop, so a restart had to add them under load. Its columns now count among what makes a save due.

**It costs** joins by a second key their index on a full node, unless they come about as often as the usual ones.

**Tests.** `JoinIndexRoomTest`, and `SavedJoinIndexTest.aColumnThatWasAdded…`.
