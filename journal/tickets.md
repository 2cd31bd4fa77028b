# Tickets: a failed write never replaces a later one

## The problem

A write whose sender has given up, or whose client has hung up, may still lie in a link. If it arrives after the client's next write of that
document, an acknowledged write is lost. Until now only time kept it out. A request expired with its sender's deadline, and was sent back if it
came 2 s late, and 2 s more for each MB. That left two holes.

- [252](bugs/252-suspended-leader-takes-a-failed-write.md): if all the clocks that a leader hears stand still, nothing expires.
- [122](bugs/122-abandoned-delete.md): a client that hangs up and writes again at once is well within the 2 s. No clock has to fail.
  With one node's links 0.6 s slow, 09c368c4 lost 3 of 3 such writes, and 3 of 3 changes to a template.

## The rule

A leader numbers the requests that join its line (`TicketLine`), and every reply carries its count. A sender takes the last count that it has
heard, **then** looks at its deadline and its client, and sends that count as its ticket. A request joins only if no request with a higher number
has touched any of its documents. Those that share a document are logged in the order of their numbers.

A later write is sent after the failure, so after the look, so after the ticket was issued. Its number is therefore higher. Either the failed
write joined first, and is logged first, or it does not join.

## What the proof needed

The design came as the two paragraphs above. Checking it against the code added these.

| case | what it takes |
| --- | --- |
| the first attempt | It did not look for its client, since the request had just been read. But it may wait for a batch, and take a ticket from after that look. Every attempt now looks. |
| order from the line to the log | `Batcher` gave a closed batch to its sender outside its lock, so two threads could swap two batches. It now keeps their order. That was found by reading, and has no test. |
| a wide document, which waits for room | It joins the line only once it has room. |
| a new term | A ticket is used only in the term in which it was heard. That leader was ready, so nothing that is sent later commits in an earlier term. |
| a term that an old disk brings back | The count starts at a random number, and a ticket above it is none. |
| a short memory | Two generations of hashed ids, and the number through which all is forgotten. A ticket below that is too old. A request also waits behind every place whose keys are forgotten. |
| one id twice in a request | All keys are checked before any is marked. |
| shared requests | They lose the writes of clients that have gone. A confirmation names how many writes it is for, since a delayed earlier attempt may be the one that was kept. |
| at most once | Nothing changes: the id is looked up among the applied and the submitted before the line is asked. An unanswered confirmation counts as an unanswered attempt. |
| `_delete_by_query` | Its deletes touch only what it found. So it first logs an entry without writes in each group, which makes the leader forget every key. Its cut then has all that ever will be. |
| the metadata | One key. The state's version would not do as the count, since a later change that changes nothing, or is refused, must count too. A change reserves its place first, in a call that needs no quorum. Nodes' reports of replicas pass by the line. |

## Hot documents

The study reckoned that under 1 document in 1,000 would conflict. But a request is sent back whole, and has hundreds. With uneven keys nearly
every request conflicts, and on a hot key every ticket is too old by the time it arrives. Two things keep that cheap.

- **The leader keeps the writes,** and the sender answers with a confirmation of a few bytes (`KeptWrites`). This replaces the kept rooms of wide
  documents. It also makes the 2 s for each MB needless, since nothing large is sent twice.
- **The request keeps its place.** Later ones for its documents wait behind it, and make their own round trips meanwhile. So a hot key adds one
  round trip to each write's latency, and takes nothing from the rate.

Some such wait cannot be avoided without clocks. To log a write after another, the leader must hear from its sender after that other came.
If others keep coming, either they wait for that round trip or the write starves. A place is kept for 100 ms, which is all that a dead or paused
sender costs. A request that has lost its place says how long its round trip took, and gets twice that more, up to 2 s.

**The price:** a node that is slow by up to a second, and that takes writes to hot documents, slows the other nodes' writes to them as much.
Those that share a request with them wait too. A slower node gets its writes in only when their documents are quiet for a round trip.
Giving long holds only part of the time would help the median and not the tail, and would hurt when overload makes every sender slow. It was not built.
*The holds have since [changed](bugs/753-slow-writes-starve.md), and so has [who waits for whom](bugs/752-count-orders-writes.md).*

## What still goes by time

The plan was to delete the 2 s as well. They stay, for the same job as the deadline: the order of an abandoned write against **reads, cuts and other
documents**. No acknowledged write is lost if that order breaks. Without them such a write could appear 20 s after a `GET` had missed it, and wire
level 8 needs them in any case. What went is the term for each MB, the memory of each leader's reply time, and the guess at why a leader had said no.

The study had a `GET` touch its document. That orders nothing unless the `GET` also waits for writes that have joined, and a hot read would then have to
queue behind places, or starve writers. A read, a change and a write is safe without it, since the write touches.
*A read now [does both](bugs/412-failed-write-after-a-read-with-no-clock.md), so only cuts still go by time.*

A leader could keep every order without clocks by asking each sender before it logs. That is one key for the whole group: every write would pay a
round trip, and wait for the slowest sender.

## How we know

`TicketSimulationTest` has three nodes' clients write eight documents, half of them hanging up, through elections, restarts, failing relays and links that
are up to 25 s slow. It rewrites every request so that it is never late, and judges the log. One run remembers a single key.
It plants five bugs, and must catch each: tickets ignored, a ticket from after the look, confirmations trusted, one look only, and nothing settled.
Seven more were planted in the code by hand. It caught five: no waiting behind a place, none behind a forgotten one, forgetting unnoticed, a lapsed place that
leaves before those ahead of it, and no longer hold. `WaitingWriteTest` has a confirmation of another attempt. A place that takes any ticket survived, and got `TicketLineTest`.

Its first run failed in 8 of 90 seeds, and the fault was the model's: `ModelLog` let a leader's entries commit in any order. Raft does not, and the proof rests on that.

`LateChangesTest` covers the metadata, and `repro/fixed/write_in_a_slow_link_outlives_its_client.py` stages all three on real processes.

## The cost

`repro/checks/hot_documents.py`, on three nodes that share eight cores, with six shards. The builds before and after took turns on a quiet machine, three runs each.
CPU is that of all nodes, for each document. Every document ended as its last version said, and none was refused.

| keys | CPU before, µs | after | calls sent back | median latency before, ms | after | p99 before | after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| never the same; 120 bulks of 100 a second | 185, 187, 190 | 162, 176, 194 | 0% | 27 to 29 | 27 to 29 | 52 to 74 | 52 to 62 |
| 60,000, evenly | 175, 196, 205 | 202, 208, 214 | 8% | 27 to 29 | 27 to 29 | 45 to 57 | 48 to 59 |
| 60,000, by Zipf's law | 177, 179, 189 | 200, 227, 230 | 68% | 27 to 29 | 28 to 29 | 41 to 54 | 47 to 63 |
| one; 1,500 single writes a second | 1,290, 1,368, 1,504 | 1,197, 1,384, 1,576 | 75% | 34 to 37 | 35 to 37 | 63 to 113 | 61 to 128 |

So the check and the look cost less than the noise, and a hot key keeps its rate. **Uneven keys cost 27% more CPU at this load,** and even ones 6%.
A call here has only 17 documents, and the cores are mostly idle, so the likely cost is the threads that a confirmation wakes: two timers at the leader, the look, and the call itself.
That was not profiled, and nothing was measured at capacity, where calls are larger. On three cores, one run of the uneven keys at a third of the rate had 14% more CPU, and a median of 25 ms against 19.

In simulation, 40 nodes that each write one document 100 times a second get every write in within 150 ms.
