# A flood of `_mget` was never refused (756)

**Who found it.** A model's independent test of floods, at 5ab525a0.

**How it showed.** At three times the capacity, requests took up to 29 s, under half of the capacity was served, and writes took seconds or failed.

**The cause.** Real-time reads had a door only for a group that has stopped. All requests advanced together, 16 reads at a time, so none ended early, and writes stood in the same queues.

**The fix.** An `_mget` asks `ReadWindow` once, before its first read, and is never refused afterwards. Once an index's rounds of reads take twice what they do uncrowded, it keeps no more documents unread than it has answered in 0.7 s. 16 requests, or 2,048 documents, are always taken.

**Why not `WriteWindow`.** It judges what has been sent, and most of an `_mget` has not. Counting all of it as sent would refuse others for a client that has stopped reading, and refuse long requests over a distant link with no load at all.

**Tests.** `ReadWindowTest` has floods, loads within the capacity, a failover and stalled clients. Its first run refused during the failover, whose rounds had raised the usual time, and let a flood over 20 indices wait 4.5 s.
`flood_of_mgets_is_never_refused.py` says `ok`: the flood's p99 was 1.6 s, and no write failed or took over 0.3 s at p99.

**The cost.** Many clients that each wait for a large `_mget` can now get 429 on full cores, as with bulks. So can an index whose leader takes over 0.3 s for each read. Single `GET`s, `_count` and `_tombstones` still have no such door.
