# Each row once, whichever copy gives it

A scan must survive a copy that dies, stalls or lags, with no row repeated or lost, and without redoing what is done. Later, join tasks and views came to use
[the same exchange](one-exchange.md), and pings and trials moved to [one view of each peer](peer-health.md).

## Cursors, and one rule

A worker keeps no position. A request holds a cursor for each shard, (key batch, sequence number), which means the same
on every copy. A reply holds the rows and the cursors that remain. Taking a reply moves the cursors and closes every
other request that covers a group whose cursors moved. Whatever is left without a request is asked for again.

Retries, hedges, paging and back-pressure are all that rule. A reply may be one aggregate over 160 shards, and so cannot
be used in part: if a hedge wins for some of its shards, the whole request is dropped.

Streams with a position on the worker were not built. They would save a round trip a page, but would hold readers for
as long as a client cares to wait, and would need a second mechanism for failover.

A scan in order of sequence number can stop anywhere, but it cannot share batches between shards or read the best rows
first. The coordinator does not know which kind it needs, so the worker tries the unordered scan, and if the result
outgrows a page it throws that away and says so. From then on the scan is ordered. The waste is one page for each
thread that was scanning. An aggregate with too many groups takes the same path, and sends partial results page by page.

A worker keeps the fragment between pages, so keys reach a node once. It drops it when told, or after 10 s unused, and
a coordinator that was only slow sends it again.

## Choosing copies

Each group goes to the copy that would finish it soonest: the node's recent delay, its open requests, and the CPU time
that this shape of fragment has taken for a shard. One more node counts as 4 ms, since it must decode and look up the
keys, so light scans ask few nodes and heavy ones ask all. The 4 ms is a guess, and has not been tuned.

A request that is 20 ms old has its node pinged, which tells a long scan from a paused process. A late ping makes the
node suspect, and it is avoided until it answers three in time. In the simulation, a node paused for 10 s under 50 scans
a second makes at most 10 of the 500 scans hedge, and none takes 100 ms.

## Wrong guesses

**Leaving a suspect node need not be budgeted** (d62d52a). I reasoned that few nodes are suspect at once. On six real
nodes on an overloaded machine, every node was suspect by turns, and each coordinator always found itself sound:
21,000 hedges in 13,400 queries, just when the cluster could least afford them. The simulation had missed it, because
its slow nodes answered pings on time. Now (cf0c3e3) only a node that has said nothing at all for 250 ms is left for
free. Other hedges come from a budget of one for ten requests, and half of what is saved is kept for suspect nodes. The
next run had 1,037 hedges in 4,118 queries, of some ten requests each. The machine's load was about 110 then, against
200 to 300 before, so the two runs are not a fair pair. A simulated run with late messages now holds hedges to the
budget exactly, and the old code fails it. Its first form, with a looser bound, passed on the old code too.

The same commit measures a fragment's weight by CPU time and not by the clock. By the clock, a busy cluster makes every
scan look heavy, which spreads it, which makes the cluster busier. That was reasoned, and not measured apart.

**A shard is lost once every copy has failed, and the first failure is old** (d62d52a). Seed 88 of the simulation
failed a scan for which the three copies had never been out together: they had merely each said "behind" once, long
after an earlier refusal had started the clock. Now (fb715b4) each copy has an unbroken run of failures, and the query
fails only when the runs overlap for 4 s, or for 15 s if a copy is only behind or busy. Silence is counted in the
coordinator's own ticks, so one that was itself paused blames nobody.

**No simulated scan may fail.** That was the test's first claim, and seed 21 broke it by piling up faults until all
three copies of a shard were out for 5.7 s. Failing is right there, so the test was wrong. It keeps its seeds and its
schedule, and now excuses a failure only if every copy of the named shard was out for the 3 s before it. That version
found seed 88. It has since passed 3,000 seeds (`-Dcutline.seeds=3000`), and fails if a beaten request is left open.

## On real processes

One run of `small` on three nodes, at 50 joins/s and 500 writes/s, with every query sent to the first node. The third
was killed and restarted, and then the second was paused for 5 s. Of 1,798 timed queries none failed, p99 was 27 ms
and the slowest took 51 ms. There were 41 hedges and one retry, and all 2,284 answers were right.

With queries sent to all three nodes, an earlier run had light queries of up to 4.4 s after a restart. The run above
suggests that those were coordinated by the restarted node itself, but that was not traced.

## Heavy beside light

Each request gets a thread at once, though [not always a core](tail-latency.md). One that has run for 50 ms must take 5 ms turns, with no more such threads running
than there are cores. Turns change only between batches, so a scan that matches nothing keeps its core for a slice of up
to 2.5 million documents, or one larger shard. Light queries beside a heavy one have not been measured.

## Shares on a silent node

In strained fault checks the slowest join took 5 to 7 s whenever a node fell silent. Each share of a divided join found that
out for itself, by a ping of 2 s, and a query may have several divided joins. Now shares use what the scans know of a node. After
400 ms of unanswered pings the stand-in is asked too, and at once if the silence is already known (29f0f18). With seed 52, the
slowest join had been 5.8 to 6.4 s. On 2c8d44b it was 445, 472 and 440 ms for `pause`, `partition` and `deaf`, on a busy machine.

## When to hedge, and a node that returns

f93661c made two changes.

**The wait follows what is usual.** It was 15 ms more than the usual time of the scan itself. Now it is 2 ms more than the usual
scan and the usual time in transit, each taken as a mean and four deviations. One sample counts for at most twice that limit, so
that a stall does not make the next look usual. A node's unanswered ping also counts against it from the moment that it is sent.

**A node that was away is on trial.** It answers pings long before it can scan in good time. So each coordinator sends it a copy of
one light request at a time, throws the reply away, and gives it real ones after 40 prompt answers, or after 30 s. A flag that
the node itself lowers after its rehearsal was not built: it would not cover a node that only has to catch up.

In the simulation both do what they should. No scan takes 15 ms when a node pauses, and none hedges or is slow when a node returns
whose first 50 requests take 80 ms.

**Wrong guess: the hedge delay decides p99 under a fault.** A dead or silent node is shunned within about 60 ms, which at 300 joins a second
touches under 20 of a window's 9,000 queries, and p99 is the ninetieth slowest. With the fixed delay, p99 on virtual machines was 35 to
43 ms through kill, pause and slow, against 38 before them. Hedges about doubled with the new rule, from some 340 to some 650 on each node.

**Neither change has shown a gain on real nodes.** On the reference set-up f93661c was no better than 6be2ca6, and its kill was
worse in two runs of three ([figures](tail-latency.md)). We tried twice to compare them alone, on virtual machines. The first time, a slip in
our script lost both control runs. The second time, the machines grew slower from run to run, with a healthy p99 of 65, 99 and 142 ms, which drowned any
difference. They stay because a fixed 15 ms cannot suit both a cluster whose joins take 5 ms and one across a slow network. That is
judgement, and they are the first thing to take out if a fair comparison finds that they cost CPU.

## Left open

- One coordinator asked every node. Large clusters now have [a tree](query-tree.md).
- A node that has just restarted scans its own cold copies for its own clients: only others put it on trial.
- A request that is lost on a live node while the hedge budget is empty waited for its 15 s timeout. [It now goes to an idle replica](bugs/50-lost-request.md).
