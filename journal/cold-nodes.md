# Cold nodes on a full machine

*This was done in 2b570f3. Its `ColdStart` and its changes to `cluster` and `cut` are not in the product. See [the merge](merging-the-engine.md).*

## The problem

The fault check found cold nodes refusing their usual load, and five of them on 8 cores giving cuts of 3 s. The first 10 s after a load had a p99 of over 2 s, where 1 s is the aim.
We suspected the replay of a returning node, the collector's flags and the rule for stalls. We ran the failing seeds with their first faults only, and sampled each kind of thread's CPU every 2 s.

Unless it says otherwise, a figure is one run on a virtual machine of 8 cores, whose speed drifted by half. **The replay was not the cause of what we reproduced:** the trouble began before any node had restarted.

| in the first 20 s of seeds 708, 715 and 716 | cores, of 8 |
| --- | --- |
| the JVMs' compilers | 1.3 to 2.5 |
| flushing memtables, in up to twelve threads a node | 1.5 to 3 |
| queries | 0.2 to 1.7 |
| idle | none, and with seed 715 none for minutes |

## Refusals

A node counted as cold for 10 s from its first queue. With five nodes on 8 cores it is cold for minutes. [`ColdStart`](../exec/src/main/java/io/cutline/exec/admission/ColdStart.java) now measures it: the compiler's recent time over the queries'.
That is mostly 0.3 to 1.5 on a crowded cold node, and 0.05 to 0.2 ten seconds into the check's flood.

We also thought of the queries' share of the node's CPU, which would cover flushes and recovery too. But that is 30% in seed 715 and was 44% in a real overload, which leaves no margin.

Four versions were wrong.

1. **Excusing until the queue has emptied.** In a flood of cold nodes one coordinator stayed just under the bound for ever, and took the capacity that the others gave up. The simulation showed it on 4 to 29 seeds of 200, and a real flood had a p99 of 4.3 s.
   Excuses now end by time, and a node that has outgrown the bound excuses nothing until its refusals stop.
2. **A bound of 32 queries and 6 s of work.** The first queries after a load all wait for the same things, so none ends, the pace is zero, and 64 are already running. The least bound is now 128.
3. **Taking any refusal for a flood** (47733daf). With seed 715 a node that was short of cores began to refuse after 90 s, we suppose when its compiler rested, and went on for 40 s although it was cold again: 1,324 refusals.
   Its clients were a dozen connections, which a refusal only makes ask again. So few queries now start no flood, and are excused for 10 s longer.
4. **Excusing those few for a minute** (3a74778). Seed 715 passed so, in a shortened run. But a flood of very heavy queries is also few for a long time: on four busy cores that served two a second, 75 of 267 got no answer in 10 s.
   With 10 s, seed 715 may well be refused again, since its load was beyond that machine for minutes. It has since passed, but on [machines where the older nodes pass too](promise-runs.md#the-latest-runs).

**Still so:** on six slow machines of 4 cores, one node refused 389 joins in the first seconds after the load, when its 150 connections passed the bound. The check does not judge those seconds.

## Old cuts

There were two causes, and the second showed only once the first was smaller.

**Sound leaders were replaced.** On the full machine a collection takes 150 to 400 ms, and two within three seconds looked like [lost packets](slow-nodes.md#a-second-wrong-guess-lost-packets). In most runs the old cuts came with such a takeover.
A stall now counts only if it is four times the longest recent ping of the median peer, or over 500 ms. Takeovers became rarer but did not stop, and three of twelve short runs of seed 708 still broke promise 4.
The rule has not met real packet loss again. A takeover now logs the pings that led to it.

**A new index held up every cut.** A trace showed cuts standing still *before* a takeover, for groups that had never been heard. The assembler gave each such group 1.5 s, which is meant for its own first moments. Both seeds create indices all the time,
and on a full machine a new group takes that long to elect a leader. An index that has been in no cut is now waited for only once all its groups have vouched. Seed 708 then had a p99 of 722 ms, in one run.

## Making the work smaller

**Flushes take turns.** Every memtable above the average was flushed as soon as all together passed half their allowance, and a late checkpoint added threads. In cold code a document then cost about ten times the usual 8 µs, we suppose because
all threads update the same profiling counters. Flushes that can wait now run one at a time, and each first looks whether it is still due. Flushing then took about 10 CPU-seconds of the first 14 s or less, against 14 to 25.

**The compiler's queue is searched from end to end for each method.** The ahead-of-time cache put 8,000 methods in it at once, and over half of the quick compiler's time went on that search. Five nodes spent 64 to 112 CPU-seconds compiling before the first query, and 29 with no cache.
The training now has ten times the usual thresholds, so lukewarm methods stay out of the cache. That gave 35 to 57.

**A first load builds its columns.** [An earlier entry](cold-start.md) declined to build them on a guess. But they were about half of the first queries' work, and building them during the load also gets that code compiled.
So until an index is first scanned, every column of a new segment or a small memtable is built, for as long as the cache is under a sixteenth of its budget. Those that no scan asks for are dropped within a minute of the first scan.

| p99 of the first 10 s, ms | one node on 4 cores of a shared machine, 50 joins a second | the reference set-up, 690e3d76 |
| --- | --- | --- |
| before | 2,561; 1,730 and 2,432 at half the writes | 2,291, 2,157, 2,040, on another day |
| with segments' columns only, on demand and straight to the best compiler | 4,670 | |
| with memtables' too, compiling on demand | 892 | 4,314, 3,326 |
| the same, with three compiler threads | | 2,795, 4,030 |
| **with memtables' too, compiling eagerly** | 443 | 2,914, 2,292 |

**The target is still missed, and the reference set-up shows no gain.** Its cores were all busy for 5 to 10 s, and we have no profile from it. On `helpdesk` it gave 995 ms, and 2,036 on demand.

**Wrong guess: that eager compiling could go** (47733daf). Without it a start is cheaper, and warm joins are too: on a0ef7ffb the reference set-up answered 2,707 and 2,800 a second, against 2,019 and 2,489. The small set-up met the target without it. The reference did far worse, so it is back.
A cluster that cares more for its warm capacity can pass `-XX:-AOTCompileEagerly -XX:-SkipTier2IfPossible`. The second flag matters: methods that wait for the best compiler are interpreted meanwhile, which is the second row.

## A small node that returns

Among many small nodes, one that was listed as down gets a slow start, as load balancers have it. The share of scans that may choose it rises with the square of the time, for two minutes, and the rest price it 100 ms higher.
So it still serves when its twins are slower than that. **This has only been simulated.**

## Not done

- Sending a group's first scans to one replica. Once a load builds the columns, only postings would be spared.
- Running a few joins during a first load, to have the methods that wait for lambdas compiled before the first query.
- One thread for the best compiler. Four of five short runs of seed 708 passed with it, which proves little.
- A faster tokenizer for plain words, which are a quarter of a cold flush.
