# Floods of writes that went round the door

Found by the outside check of f5f98ea.

**How it showed.** `mixed_bulks_collapse_writes.py`, and seed 42 of `promise_check.py`: when each bulk of a flood began with one document of another index, none was refused, and almost none was
answered in time. `lost_shard_fills_requests.py`: bulks for a lost shard filled a node's memory for requests, and 28 of 81 bulks to a sound index got 429.

**The cause.** [`WriteWindow`](../write-floods.md) was sound, but there were three ways round it. A bulk asked for room in the index of its first item alone. Single writes and tiny bulks never asked.
And a group that has stopped is left out of the window, so nothing bounded what waited for it, for 20 s each.

**The fix.**

- `BulkRoom` counts a bulk's bytes by index as it is parsed. Each index then refuses its own items, and the whole is refused if those are fifteen sixteenths of it.
- Writes of under 8 KB in all are judged by number too. Once 1,024 are under way to an index, or 256 during a flood, one is refused if its own group has gone on answering late and has more under way than its window. A failover's backlog is
  answered all at once, so it does not count. A first version began at 256, and `ResendSimulationTest` showed that one fault after another then got ordinary writes refused.
- When a node's `WaitingRoom` is crowded, with 1,024 writes (4,096 during a failover) or two thirds of `http_requests`, further items for a stopped group get 429 at once, and the rest of their bulk is written. A group whose writes have been given up on stays stopped until it answers.
- A flood is still not declared below 2 MB under way, but that much is no longer kept during one. On slow cores it was 3 s of work, and seed 42 had a p99 of 5.7 s, where 4 are allowed.

Each refusal comes before anything of that item is sent.

**The tests.** `BulkEndpointTest`, and the new cases in `WriteFloodTest`. Each part of the fix was turned off, and a case failed. Two more cases hold that single writes are still taken beside a flood of bulks, and through a failover.
Both scripts say `ok`. Seed 42 no longer collapses, but it failed its last run before writers were paced (below): 67 mixed bulks a second were served, of a capacity of 41, and all were answered or refused,
but p99 was 5.5 s. The run before, which differed only in rules for small writes and stopped groups, passed with 3.1 s. The machine was very busy, and the capacity had been 180 on a quieter one.

**The cost.** Items for a calm index are refused with a bulk if they are under a sixteenth of it.
Single writes can now get 429, and so can writes that would have waited out a long failover on a crowded node. No format or protocol changed.

## Stalls on flushes

`flood_stalls_on_flushes.py`, which is the flood of writes of seed 230 on four cores. Writers ran freely until the memtables were full, and then every group stopped for a flush. The window sees nothing before that.
The flaw is older than [the turns to flush](22-wide-documents-end-every-start.md): f5f98ea had a p99 of 4.6 s and a cut of 7.5 s. But with the turns a stopped group also queues behind other flushes, which has taken 9 s and left up to 242 bulks unanswered.

**The fix.** From five eighths full, a writer pauses after each entry (`WritePace`). The pause is what its own bytes have lately taken to flush, and grows as the room shrinks. So groups go on answering, at the pace of the flushes, and the window refuses the rest.
A shard that holds less than the average does not pause. `WritePaceTest` failed without the pauses.

With that alone, seed 230 had no violation: p99 3.1 s, oldest cut 2.9 s, and 24 bulks a second served of a capacity of 30. The run just before it, without, did not show the long stall: 2.6 s, 4.5 s and 41 of 24, and it failed for slow bulks 5 s after the flood.
Seed 42 passed, with the changes below too: 43 mixed bulks a second of 46, and p99 1.8 s. Each is one run, on a very busy machine. Both scripts of bug 22 still say `ok`.

**The cost.** A burst that would have fitted in the last three eighths of the memtables is slowed, and so is a replica that catches up. A pause lasts at most 1 s for each shard of an entry.

## The rate of seed 230

With paced writers it served 28 bulks a second of a capacity of 56. Someone who had not written the pacing ran it again on seven cores, and took each thread's CPU time. Each row is one run.

| build | served / capacity | cores that the host took, in the flood / while the capacity was measured | cores for HTTP threads |
| --- | --- | --- | --- |
| f5f98ea | 71 / 46 | 1.3 / 1.8 | 0.25 |
| with pacing | 52 / 28 | 1.0 / 0.9 | 0.4 |
| the same, after a flood of queries | **97 / 158** | 0.1 / 0 | 0.7 |
| refusals not parsed | **94 / 140** | 0.1 / 0.1 | 0.45 |

**It is not the pauses.** The cores were no more idle in the flood than before it, and 00d821c, which had none, also served 61%. A run passes when its capacity happens to be measured low.
In the flood, merges and the collector take about 0.9 cores more than while the capacity is measured, and refusals take more besides.

**One cause was ours.** Since every index has a say, each refused bulk had all its action lines parsed, and its documents copied. `BulkParser.skim` now counts a bulk's bytes by index first, and parses only the lines that differ from the one before in more than their id. A model's review later found that bulks which are applied in slices skipped this. `BulkSkimmer` now reads any body as a stream, from disk too (`BulkEndpointTest.aBulkIsRefusedWithoutBeingParsed`).
A case in `BulkEndpointTest` failed without it. It costs one more pass over each bulk of 16 KB or more. A bulk whose action lines have over 16 shapes, as with a version in each, is still parsed before it is refused.

**The pacing was attacked too.** Loading 1.2 million rows into one node took 19.3 s against 19.2 s at f5f98ea, and into one shard 24.9 s against 24.4 s. Tiny flushes could make flushing look slow, but beside 200 shards that
were written a little it took 23.7 s against 23.1 s, and their slowest bulk 0.1 s. A pause is bounded and waits for nothing, so by reading it cannot deadlock.
A node that had been paused during a load of 700,000 rows was green after 11.8, 6.4 and 8.0 s, against 6.6, 6.1 and 8.0 s.

## Floods of single writes

**How it showed.** In seed 42, 17,708 of 46,062 one-document bulks ended in a timeout or an error of the client. That had two causes.

**The client was wrong.** Its event loop fell behind, opened a connection for each request that was then due, and so fell further behind. In one run it sent 1,069 a second of the 1,504 that it meant to, ran out of files, and
noticed its 10 s timeouts after 32 s, while no node had a backlog of connections. `single_writes.py` replaces it for this flood, with the same requests, rates and limits. It counts a request's time from when it was due, which is stricter.
With it the flood passed on three cores, both before and after the fix below. The whole of seed 42 then passed on seven, with 215 mixed bulks a second served of a capacity of 164. Four times what 32 clients send is within the real capacity, since writes share log entries.

**The node collapsed too, at ten times.** `flood_of_new_connections.py` shows that, with the nodes on two cores. Hardly anything was refused, since the wait was in front of the door, in three places:

- The event loop accepted 16 connections a turn, and in a flood a turn is long. Up to 4,097 connections stood in the system's backlog. It now accepts them all.
- There was one event loop below eight cores, and it got one thread's share of them. There are now always four.
- Each connection needed a thread of its own first. With only the two changes above, a node had 1,700 threads, and 6% of the writes had no answer.
  Connections now wait in a `Lobby`. One that has sent nothing gets no thread. Those that have waited share their threads between requests, and those that were there before keep theirs.
  A write that has waited there for a second, with 256 more connections behind it, gets 429 unread. Queries are not refused there.

Virtual threads for all but the first few connections did about as well as the lobby. We left them out, since writes would then share carriers with queries.

Side by side, before: 1,851 of 40,800 had no answer in 10 s, and none was refused. After: all were answered or refused, with a p99 of 3.0 s. On the final code all were again, but p99 was 7.0 s, so the script still says `BUG` by chance. `LobbyTest` failed without the sharing, and a case in `PortsTest` with 16 a turn.

**Over many indices,** each took its own 1,024 single writes before it refused any. Indices that fall behind together now share that number, and one that has less than its share is spared.
The case in `WriteFloodTest` that was expected to fail now passes. This part was shown in simulation only.

**The cost.** At an ordinary rate of single writes the four loops took 0.17 cores on three nodes, where one each had taken 0.11. No format or protocol changed.

## The window and the lobby again (K47, K48)

Each has a test that failed before.

| cause | fix | test |
| --- | --- | --- |
| Where any write takes over 0.7 s, the window shrank with every answer. In simulation a flood was served at 40% with 0.8 s, and at 8% with 1.7 s. | A group may have one and a half times what a lone write took, up to 2 s. Both then get over 90%. | `WriteFloodTest.aFloodOfGroupsThatAreSlow…` |
| Single writes were refused only from 1,024 on, which on a slow node is ten seconds of work. | 256 are enough once a group has steadily been sent over twice what it answers. | `aFloodOfSingleWritesToASlowGroup…` |
| A starved node started a thread for each waiting connection, 1,400 in all. Hundreds were runnable or queued at locks, where nothing could refuse them, and starved the threads that save writes. | While writes queue in the lobby and threads start slowly, it starts only a few each tenth of a second. | `LobbyTest.whileWritesQueue…` |

**What failed.** To begin at 256 whenever the backlog was four windows got ordinary writes refused in `ResendSimulationTest`. The rule for single writes alone left p99 at 9.8 s. Holding threads back only after the first refusal gave 4.1 s, and from the first queue on 2.5 s.
We also let the queue run dry now and then, to measure a lone write during a flood. It did not find the collapse in simulation. And by reasoning each node would measure the others' queues, so that all would outbid one another.

**Cost.** Writes to slow groups wait up to 2 s in a flood. A node that joins a flood late may take another's queue for such slowness. On a starved node, a new connection beside a flood of writes may wait up to 2 s for a thread.

## Tests that measured too low (K73, K74)

Every flood measured its capacity once, on nodes that were still compiling. `mixed_bulks_collapse_writes.py` found 57 bulks a second where there were 193, and `flood_of_new_connections.py` 131 writes where there were 2,000.
They now measure again afterwards, and flood again while that finds more (`repro/lib/capacity.py`, and `Flood` in the harness). The first flood is as it was, and every one must pass. `promise_check.py` still measures once.

At the true capacity `mixed_bulks_collapse_writes.py` failed, at 52%, with most of a core idle. Its client had fallen behind: at that rate on colder nodes its loop took up to 4.2 s a turn, and up to half its bulks timed out.
With a lighter client, the same requests on equally cold nodes were all answered. That fits a script which failed only when it had measured high, or shared its cores.

## Runs with these fixes

Three untrained nodes and the client on four cores of a very busy machine. Each is one run.

| | before | after |
| --- | --- | --- |
| `flood_of_new_connections.py` | p99 9.3 and 10 s; 27 and 3,028 timeouts | p99 2.5 and 3.4 s; none |
| the same with `full`: twice the true capacity | | 104% and 74% in the later rounds, p99 2.7 s. That is just under 70% of what it measured last |
| `long_flood.py 50 35`, trained, beside other work on its cores | | 89% where 90% is asked for, p99 1.6 s |
| `flood_stalls_on_flushes.py`, likewise | | 119% and 95% in two rounds, but a cut of 5.8 s in the first |

Cold nodes with two thirds of a core each cannot even refuse 4,000 requests a second: p99 was 10 s. Warm ones can. Only cheaper requests would mend that.
Groups that all become slow during a flood still get a small window (`WriteFloodTest.expectedToFail…`), and so do those that take 2 s for any write.

## What was left before that

**Seed 802 is still unexplained.** Its flood alone, on four cores and a much later build, was served at 68 bulks a second of a capacity of 64, so it offered under half as much as the first time.
One guess fits the figures. `WriteWindow` keeps under way what was answered in the last 0.7 s, so it shrinks to its floor of 16 bulks whenever they take longer for a reason other than their number. Three nodes at that floor and 1.7 s a bulk serve 28 a second. That was not staged.

**Seed 230 still fails on rate,** at 67% where 70% is asked for (above). `flood_stalls_on_flushes.py` shows it, by chance. The capacity is measured in the first 14 s, before the rewritten documents have made merges due.

We tried putting merges off, and did not keep it. For 10 s after any writer had paused, a merge needed 12 segments in place of 4, or 55% garbage in place of 20%. One build ran the script with that off and on in turn, on three cores of a very busy machine.

| merges put off | served / capacity | p99 | oldest cut | CPU of merges / of the nodes, in the whole run |
| --- | --- | --- | --- | --- |
| no | 26 / 21 | 2.9 s | 3.6 s | not taken |
| yes | 21 / 7 | **5.1 s** | **6.3 s** | 17 / 436 s |
| no | 23 / 13 | **4.6 s** | **5.5 s** | 12 / 421 s |
| yes | 26 / 23 | 2.9 s | 4.9 s | 16 / 421 s |
| no | 37 / 19 | 2.3 s | 3.2 s | 12 / 357 s |

It served no more, and merges took no less. The first run failed too, for slow bulks 5 s after the flood. But the capacity was measured so low that no run missed the rate, so this says little of faster cores.

In the full run of seed 230, before refusals were made cheaper, the flood of queries broke the promise too: p99 was 10 s, and 7 of 774 had no answer, on nodes that had just started. A large query beside stalled clients
took 2.5 times as long as before, while the host took nearly half of our cores. Neither was looked into.

**The first seconds of a flood of new connections can still be late** on nodes that are cold and have under a core each: we saw waits of 6 to 10 s at 8 to 12 times the measured capacity, before the node caught up.
`flood_of_new_connections.py` shows that by chance. A port that asks for a login still accepts 16 connections a turn, so that strangers' handshakes do not hold up users. Only a small flood was tried on one (below).

A flush that takes far longer than the last ones, or the first after a start, can still let the memtables fill. Requests that are served may be served in part when a flood is spread over many indices.

**Attacked.** Someone who had not written the admission of writes broke it in five ways, in simulation. Each now has a case in `WriteFloodTest` or `BulkEndpointTest` that failed before. None was staged on real nodes: a script for the first could not keep up its own rate.

- Every index always took 16 bulks and 2 MB, so a flood over 40 indices left four fifths of its writes late. Indices that fall behind together now share that. A bulk counts for each by its share, so a few clients with mixed bulks are still never refused. And parts under 1 KB are spared only if they are little together.
- A bulk that was half for a calm index was refused whole.
- A failover of 4 s at 700 single writes a second got 1,547 of them refused. Up to 4,096 may now wait for 5 s, and a backlog that shrinks is no flood.
- A few huge bulks for slow groups filled `http_requests`. Once that is two thirds full, a late index is always given only two, so such bulks get 429 sooner.
- `GET`s for a lost shard piled up without a bound. They now wait in the same room as writes, and can get 429 there.

**The lobby and the skimming were attacked** by someone who had written neither, and nothing broke.

- 1,500 kept-alive connections each pipelined up to four writes and queries at a time, while their node was paused for a second again and again. So did 700 over TLS, with requests that had no password among them.
  The lobby refused 2,064 and 166 writes. Every reply was its own request's, no connection's cut went back, and after a restart exactly the confirmed writes were there. SIGTERM, 0.3 s after 500 connections had sent theirs, left none unanswered.
- Strangers at a secured port opened and reset 68,000 connections, or held 1,400 with half a body or with wrong passwords. A user's writes, each on a new connection, were all saved, the slowest in 1.0 s.
  By reading, rights are judged after the wait in the lobby, and again after the body.
- Of 20,000 random bulks with escapes, quotes and false actions in their ids and sources, 2,962 were skimmed whole. Their tallies differed from the parser's only by counting invalid items too. Skimming can only refuse, and does so before anything is sent.

**The new client was reviewed** by the same person, and is as strict as the old. Against a server that was late, silent, hung up, or gave 429, 500 or 503, both sent the same bytes and reported the same outcomes and times.
The limits and the checks of W1 and W2 are untouched. It opens fewer connections than the old one did once that had fallen behind, so the crowd of connections is now staged only by `flood_of_new_connections.py`.
The changed case of `WriteFloodTest` asks more than before.
