# Floods of writes that went round the door

**How it showed.** `mixed_bulks_collapse_writes.py`, and seed 42 of `promise_check.py`: when each bulk of a flood began with one document of another index, none was refused, and almost none was
answered in time. `lost_shard_fills_requests.py`: bulks for a lost shard filled a node's memory for requests, and 28 of 81 bulks to a sound index got 429.

**The cause.** [`WriteWindow`](write-floods.md) was sound, but there were three ways round it. A bulk asked for room in the index of its first item alone. Single writes and tiny bulks never asked.
And a group that has stopped is left out of the window, so nothing bounded what waited for it, for 20 s each.

**The fix.**

- `BulkRoom` counts a bulk's bytes by index as it is parsed. An index that comes to a sixteenth of the bulk is asked at once, and again at the end, and refuses the whole. One with a smaller part refuses only its own items.
- Writes of under 8 KB in all are judged by number too. Once 1,024 are under way to an index, or 256 during a flood, one is refused if its own group has gone on answering late and has more under way than its window. A failover's backlog is
  answered all at once, so it does not count. A first version began at 256, and `ResendSimulationTest` showed that one fault after another then got ordinary writes refused.
- When a node's `WaitingRoom` is crowded, with 1,024 writes or two thirds of `http_requests`, further items for a stopped group get 429 at once, and the rest of their bulk is written. A group whose writes have been given up on stays stopped until it answers.
- A flood is still not declared below 2 MB under way, but that much is no longer kept during one. On slow cores it was 3 s of work, and seed 42 had a p99 of 5.7 s, where 4 are allowed.

Each refusal comes before anything of that item is sent.

**The tests.** `BulkEndpointTest`, and the new cases in `WriteFloodTest`. Each part of the fix was turned off, and a case failed. Two more cases hold that single writes are still taken beside a flood of bulks, and through a failover.
Both scripts say `ok`. Seed 42 no longer collapses, but **it failed its last run**: 67 mixed bulks a second were served, of a capacity of 41, and all were answered or refused,
but p99 was 5.5 s. The run before, which differed only in rules for small writes and stopped groups, passed with 3.1 s. The machine was very busy, and the capacity had been 180 on a quieter one.

**The cost.** A refused bulk has had a sixteenth of it parsed, or more if the flooded index comes late in it. Items for a calm index are refused with a bulk that is largely for a flooded one.
Single writes can now get 429, and so can writes that would have waited out a long failover on a crowded node. No format or protocol changed.

**What is left.** A flood can stall on its flushes (`flood_stalls_on_flushes.py`). The flood of writes of seed 230 was run on four cores, once before the fix and once after. Neither showed its old failure: both were served above
the measured capacity, and all of some 830 light joins were answered. But half a minute in, 242 bulks before the fix, and 48 after, got no answer in 10 s. In thread dumps from before the fix, all three groups of the index were
waiting, for 9 s and more, for [turns to flush](bug-22-wide-documents-end-every-start.md), in a queue with the background's flushes and the checkpoints'. A full memtable of text takes most of a lane, so they run one at a time. The window sees nothing until the memtables
are full and the groups stop. Seed 42's slow answers may have the same cause, which was not looked into. A cure would slow writers as the memtables fill, or let more flushes run at once. Neither was tried.

In seed 42 all single writes were served, since four times what 32 clients send is within the real capacity. With the first version, at seven times a few were refused, and p99 was 2.1 s. At ten times, with the client
on the nodes' cores, it stalled for seconds, opened thousands of connections, and almost nothing was served. Each connection takes a thread before any request on it can be refused, and that is not changed.
Up to 16 bulks are always taken for a group that is slow but answers, so very large ones can still fill `http_requests`. `GET`s that wait for a lost shard are not bounded.
