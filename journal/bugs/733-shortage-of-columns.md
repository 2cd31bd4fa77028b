# A shortage of columns became a standstill (733)

**Found** by a model's independent test at the limit of memory.

**How it showed.** With a tenth less native memory, the model's `buyer` query took 1,200 ms in place of 3. Inside [731](731-one-join-stops-all.md) it stopped every join.

**The cause.** A look-up sorted each large segment that lacked postings, and the cache then evicted those, with their codes, for the next segment's. Any scan built a whole column to read a few rows of it. The builds took turns without a core, so the door saw no queue. And what a scan held stopped being charged when the cache let go.

**The fix.** [What is lost comes back only into spare room](../columns-without-room.md). Meanwhile a look-up scans its key's codes, and reads the few rows of its other columns from their files. Scans pin what they hold. A wait to build again what had no room counts as the delay of heavy work.

**Two wrong turns.** At first none was sorted for 30 s after a loss, whatever the room. One eviction in a cold start then left the model's `buyer` queries scanning for that long. Then it was 15 s unless there was room to spare. A shortage that lasted then had everything sorted and evicted again every 15 s.

**It costs** the bound on the rows that a list of keys visits, during a shortage, and two atomic operations for each large column of a scan.

**What stays.** Codes that scans read whole, and that do not fit even alone, are built again for each query. The door now sees that queue.

**Tests.** `ColumnShortageTest`, `ScansWithoutRoomTest` and `less_memory_stops_joins.py`. `EvictedColumnTest` no longer expects evicted postings to be taken back, since held ones are not evicted.
