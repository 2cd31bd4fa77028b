# Gates: a cut that rests on no clock

## The problem

[The first cut](cut.md) picked an instant on the assembler's clock, worked out from probes what each node's clock read then, and held every reply for 10 ms so that the bracket would fall clear of it.
A clock that stalls and then jumps by as much gives the same probes as a sound one, and [tore a cut](bugs/k16-clock-faults-that-cancel.md). With such faults on every clock, the simulation tears 11 of 100 seeds.
Two attempts made the bracket of two real readings. Both still guessed the hold's length beforehand, so writes got slow or rounds were refused.

## The design

A message ends the hold. The assembler has every node *close* a gate, takes the moment when all have replied as the instant *t*, and has them *open*.

1. A node takes a reading as its gate closes, and replies with it. So that reading is before *t*.
2. It takes another when the opening arrives. That one is after *t*.
3. A leader gives the numbers that it had at the first, unless it had revealed more by the second, or had not led since before the first. Then it confirms its term with a quorum.

The numbers were committed by *t*, nothing higher was revealed here by *t*, and the quorum rules out a later leader. That is the old check, `Timeline.committedAt`, with a bracket whose ends are proved by messages.
**The gate itself is no part of the proof.** It only makes refusals rare. So its timer may fire at any time, and an opening may be lost, early or from another assembler.

The study that proposed gates had the numbers travel in the reply to *close*, and a leader refuse once its timer had fired. We changed both. A reply with no numbers costs the same for one group as for a hundred, and needs no thread but the network's, which is what every other gate waits for.
And a timer that fires on an idle leader reveals nothing, so that leader can still vouch.

| case | why it holds |
| --- | --- |
| a clock stands still or goes back | A reading is the clock's, or one more than the last if that is higher. So readings order one node's events whatever it does. Ages and `latest` use the raw clock, and need only that it never goes back |
| a new leader | It answers only if it was asked in this term before its gate closed. Otherwise the old leader may have revealed what it had yet to apply. That costs one round, as before |
| a deposed leader | Its quorum fails. The replies that it still holds are of writes that its successor has |
| a hand-over | The old leader asks every voter, after the opening, whether the heir has served. If not, nobody else had revealed anything by *t* |
| a `GET`, a conflict, a resent write | Each passes the gates with the newest commit that it can have seen, and is noted as a revelation before it leaves |
| a query as a revelation | Its cut's instant is before that of every cut with a higher id, and numbers are raised to the last cut's |
| rounds that overlap | A reply waits for all gates that closed before its commit. Instants are numbered as they are taken, and published only in that order |
| a node that replies late | It is asked about its last reading that did come before *t*. An idle leader vouches, and a busy one refuses |
| relays | A relay closes its own gate last. Its children's readings came before its own, and the opening that it passes on left after *t*. An answer names its round, so any route will do |
| the metadata | One version is read just before *t* is taken, and the other comes from the post after it |

## Who waits for whom

A gate stays closed until the last has closed. So everything here is about keeping one node from lengthening all gates.

- **Waves.** A parent closes its slowest children first, and the next wave only when those have replied. The study would close a distant node early by a timer. Then the near gates would wait out all the far node's jitter, and each of its stalls.
- **A node that has missed a round is not waited for,** until it replies. Nor is a slow one without leaders, or a stuttering follower would age every cut.
- **The grace** for a node that is later than usual is 10 ms. It doubles, up to 150, when a round misses a leader, and shrinks by an eighth when none does. By count, a fixed 10 ms would leave few whole rounds among hundreds of nodes.
- **A late closing closes nothing.** If its opening has overtaken it, the gate would stay shut for a whole beat.
- **Cuts still wait 150 ms before they are spread,** so that followers have applied what they hold. Without that they would be 100 ms younger, and queries might wait for replicas. That was not timed.

One option was dropped on paper: wait for nobody, and keep a late node's gate closed until the next round. It needs no estimates at all. But a site 20 ms away would hold its writes for 100 to 200 ms.

## What it costs a write

Simulated, with a hop of 0.4 ms and a write of 0.7 ms. Times are in ms, from sending to the reply. Level 8 of the same build stands for the old cuts. One seed, 10 to 60 s a row.

| nodes, and what stalls | brackets: mean, p99 | gates: mean, p99 | p99 of cuts' age: brackets, gates |
| --- | --- | --- | --- |
| 6 | 10.7, 11 | 0.7, 1.2 | 349, 300 |
| 6, one stopped for 30 ms in 171; the others' writes | 10.7, 11 | 0.8, 5.1 | 349, 392 |
| 6, one stopped for 200 ms in 1,013 | 10.7, 11 | 0.7, 2.0 | 482, 489 |
| 6, one dead | 10.7, 11 | 0.7, 1.3 | 349, 300 |
| 6, 1% of messages by 10 ms | 10.7, 11 | 0.7, 1.7 | 348, 371 |
| 6, 5% by 20 ms | 10.8, 11 | 1.7, **25** | 388, 431 |
| 300 | 10.7, 11 | 0.7, 3.0 | 349, 302 |
| 300, one stopped for 50 ms in 117 | 10.7, 11 | 0.8, 4.0 | 396, 347 |
| 300, 0.1% by 10 ms | 10.7, 11 | 0.9, 9.6 | 352, 384 |
| 300, 1% by 10 ms | 10.7, 11 | 3.6, **32** | 399, 403 |
| 300, 5% by 20 ms | 10.8, 11 | **40, 131** | 590, 581 |

**So the mean falls, but the tail rises where stalls are common,** and among hundreds of nodes it rises far. The old hold hid any stall, since it could take the best of many probes. A gate waits for the worst of this round's.
That is the price of trusting no clock: a busy leader's hold must span a message's way to the assembler and back, and all the holds must share an instant. The model's own writes never meet a stall, so it overstates the ratio.

Tried on the rows of 300 nodes, each by itself:

| | 1% of 10 ms: mean, p99 | 5% of 20 ms: mean, p99 | |
| --- | --- | --- | --- |
| first version: a wave takes those within 5 ms of a third of its slowest | 5.4, 52 | 57, 171 | |
| within half the present grace, so that noise makes fewer waves | 4.0, 35 | 43, 158 | kept |
| a child's last time does not count, only its upper quartile | 4.4, 37 | 48, 156 | not kept: a node that turns slow would be missed four times |
| the grace grows by half and shrinks by a quarter | 3.2, 28 | 48, 157 | not kept: the p99 of cuts' age rose from 443 to 515, and from 650 to 808 |

Where 70% of all messages wait 80 ms on average, the oldest cut of 16 seeds was first 4.1 s, against 2.3 s with brackets. Replies overtook one another, so a parent named a gate that was open already.
Taking the latest reading in place of the last to arrive, with the wider waves, gave 2.7 s. Letting a slow quorum lengthen the gate's timer gave 2.5 s, and was not worth its code.

**Small nodes** had one beat a cut, every 200 ms. They now make a cut every 400 ms with the same number of calls. `StandIn`, with 255 machines of one core, 100 joins and 5,000 writes a second, one seed:

| | 09c368c4 | gates |
| --- | --- | --- |
| bulks: p50, p90, p99 | 164, 267, 356 | 161, 246, 374 |
| beside a paused node: p50, p90 | 231, 730 | 183, 615 |
| cuts' age: p50, p99 | 714, 977 | 633, 835 |

If those machines claim eight cores, and so get the usual timings, both builds collapse. Gates do so sooner: in the first 3 s, a bulk's median was 626 ms against 202.

**Six real nodes** shared 32 cores with their clients, on a machine that ran nothing else. The builds ran alternately, and a cell lists all three runs: `time_single_writes.py --seconds 12 --seed 1 --check-seconds 4`.
397da9d8 also has tickets and witnesses, so this is not gates alone.

| ms | 09c368c4 | 397da9d8 |
| --- | --- | --- |
| one document, idle: p50 | 15.4, 15.6, 15.9 | 4.2, 4.7, 5.0 |
| p99 | 29, 31, 33 | 12, 11, 11 |
| beside `standard`'s 300 joins and 20,000 writes a second: p50 | 20.3, 19.4, 19.7 | 8.5, 8.2, 8.7 |
| p99 | 39, 37, 38 | 22, 21, 21 |
| beside a node that is stopped for 50 ms in 117, to shards that it does not lead: p50 | 18.2, 17.9, 20.1 | 7.2, 6.8, 7.6 |
| p99 | 34, 34, 40 | 23, 21, 26 |
| `standard`: bulks' p99 | 65, 66, 62 | 48, 43, 45 |
| joins' p99 | 31, 29, 27 | 30, 26, 28 |
| p99 of cuts' age | 356, 355, 356 | 315, 309, 308 |
| the nodes' cores | 10.2, 9.5, 9.5 | 10.4, 10.1, 10.5 |

The timing clients send more when they are answered sooner, 200 writes a second against 110, which may be why the cores rose. Of each run's 13,090 answers about 750 were checked, and were right.

## The upgrade

[While a node of 09c368c4 runs](before-the-upgrade-is-finished.md), a new node probes, holds and brackets as before, as assembler, relay or leader. That code is in `Bracketing`, `Inquiry`, `ClockSamples` and `TimedHold`, which go with level 8.
The switch needs no care. Both kinds of question end in the same check of what was revealed, so a hold that is dropped early or a gate that was never closed can only cost a round.

Old nodes could have been asked about brackets of two real readings, and the probes deleted now. But that is K16's first attempt, which held every write for 100 ms, and a cluster may stay at level 8 for days.

**A wrong guess:** that gates would delete more than they add. They add about 700 lines of the product, and about 350 can go with level 8. Scheduling the waves takes about as much as tuning the hold did.

## How we know

`CutSimulationTest` now also stalls, speeds and jumps every clock, forwards and back, with faults that cancel, and fires the gates' timers at random. That comes on top of its crashes, partitions, elections and hand-overs.
Other seeds finish the upgrade at a different time on each node. None is torn. Of 100 seeds, this many are with a planted bug:

| planted bug | flat | through relays |
| --- | --- | --- |
| the leader does not check what it revealed, as if its timer could not fire | 61 | 89 |
| it gives its numbers as of the opening, as if there were no gate | 38 | 63 |
| it does not confirm that it leads | 54 | 61 |
| each shard's newest reader | 100 | 100 |

`GatedCutsTest` bounds what a stalling, silent or distant node costs the others' writes.

On real processes, `promise_check.py` held every promise that it exercised under suspended, stopping, jumping and wild clocks (seed 27601: 67,043 writes, 4,726 answers), and `rolling_upgrade.py` passed from 09c368c4.
The planted `numbers-at-opening` is for real nodes too, but has not been run there.

**A bug that only the longer run of seeds found.** Routes were chosen afresh for each call. A relay that took its branch back between a closing and its opening had no readings from below, so the round was lost. A cut that was queued for its deputy was never sent.
Among small nodes, the two together gave a cut of 1.6 s in a healthy cluster (seed 93 of the upgrade's story). Now a round keeps its routes, and a cut is routed with the beat that carries it. `RelayChangeTest` has a relay return at several moments of a round, and fails without the first of those.

Two older tests had passed by the luck of their random stream, which any new message shifts. `CutRetentionTest` wrote at random times, and needed at most 20 writes in 15 s. It now writes once a second. The other showed [bug 277](bugs/277-takeover-by-chance.md).
A third looked at cuts once a second, and so had missed a peak of 4.1 s against its limit of 4. The assembler now stops waiting for a whole round a quarter of a second sooner.
