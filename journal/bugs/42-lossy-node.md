# Bug 42: packet loss at one node aged cuts

Found by the outside check of f5f98ea.

**How it showed.** `repro/open/lossy_node_stalls_cuts.py`, and seed 22 of `promise_check.py`. With 20% of the assembler's packets lost, cuts on sound nodes aged by up to 12 s (promise 6).

**Cause.** Traced on five processes of f5f98ea with real loss, by the kernel's state of each connection and the nodes' logs. TCP waits 200 ms before it sends a lost packet again, and doubles that for each further loss. So most calls are prompt,
and now and then one connection stands still for seconds: during a cut of 4.9 s, both control connections to one leader had backed off to 1.7 s. A cut needs every such connection, several times over.

The lossy node should have lost its leads. But a follower took them only while it and its fellow both found six of eight pings slow, and connections stall at different moments. In six spells at 20% nobody did.
At 30 to 60% somebody did within 3 s. Detours came and went within half a second, since the other links were no better.

**Fix.** A follower counts the *stalls* of its pings (`Stalls`). It takes the lead if its link to the leader and its fellow's have each stalled in the last 4 s, three times in all, and their own link has not, either way, and is prompt.
Where nearly all its other links have stalled in the last 45 s, it takes more. A node whose link stalls is handed no lead.

[An earlier attempt](../refused-work.md) counted stalls too, and took the lead from nodes that were only busy. So each node now measures its own pauses (`Pulse`), by calling itself on the pings' thread every 50 ms, and tells their sum
in each reply to a ping. Only what the pauses at both ends do not explain is a stall. In a run of five starved nodes on four cores, pings between sound nodes took up to 1.2 s, and in the 45 s of it that were read, none was counted.

**Test.** `LossyNodeTest`, over a model of TCP's backoff. Without the fix it fails at 10% loss, and so does `StallsTest`; at higher rates the model lets the old rule pass. With the fix but no pulse, its busy nodes lose their leads.

On real processes and busy cores the script's seven spells gave cuts of at most 2.8 s, and the assembler was replaced in each. On f5f98ea it was replaced in none of six, whose oldest cuts were 3.0 to 6.6 s.
A first version of the rule gave 1.0 to 4.9 s in eleven spells of 10 to 60% loss. Seed 22 was begun on a later version, and ended unjudged after four faults, as its cores were too few. In it one follower took eight leads from sound nodes,
most likely on the word of the lossy one. That is why the fellow's link must be prompt, which `StallsTest` guards.

`TakeoverTest` failed once meanwhile, for [a reason of its own](lost-takeover.md).

**Cost.** Each node that shares a group calls itself 20 times a second. The reply to a ping has two more fields, which older nodes skip; beside those only the old rule holds. Where every link loses packets, chance now and then
singles out a leader: in simulation, with 0.1 to 5% loss everywhere, four groups changed leaders 3 to 24 times in ten minutes. The allowance for usual stalls has been doubled since, and `LossyNodeTest` bounds that.

**Attacked.** Someone else looked for sound nodes that lose their leads. Five processes on three cores had seven spells of 10 to 60% real loss at the assembler, and a minute and a half beside twelve busy loops. Every takeover
was from the lossy node, no query failed, and the oldest cut was 2.8 s. The load was light, and seed 22 was not run. In 120 simulated runs, with 5 to 80% loss at each node in turn, the lossy node lost all its leads, no other lost any, and no cut aged 5 s.

The test of uniform loss allows five takeovers, where two happen, and 42 without the allowance for usual stalls. Its bound is for 0.5% only: at 2% there were up to nine in two minutes, with cuts under 3 s. At 5% on every link there
were none in those minutes, and cuts aged 5 s.

## All its leads at once

**How it showed.** On five busy nodes, seeds 22 and 302 of `promise_check.py` still had cuts of 5.6 and 6.8 s.

**Cause.** Their logs show three things, and cuts wait for the last group.

- Each pair of followers gathered its own proof, by chance. One node's leads went over 4 s, and another's over 11. The metadata, with five voters, needed three followers to agree.
- Two followers stood for one group at the same moment. That costs an election, and so does [an append on its way](lost-takeover.md).
- Some groups went a second after others with the same followers. By the code, only a follower that had the verdict, the best log and recent word from the leader could stand, and beside a lossy leader those fall to different followers.

**Fix.** Each reply to a ping now tells of every peer that stalls or lags. A node loses its leads once half of its links have stalled, two of them three times in all, by the word of peers whose own links are sound. Lag counts as one stall, so it is never proof alone.
All its followers learn that within a ping or two.

The followers then refuse that leader's appends for an election timeout (`raft.shun`). Their logs stand still, so all choose the same heir, and whoever has the verdict tells it to stand. It is enough that one of them has heard the leader.
To Raft a refused append is a lost message, and no rule of voting has changed.

And a node is handed no lead while its link has stalled three times in 45 s, unless that is usual. Before, four quiet seconds were enough once its probation had ended.

**Test.** `WitnessesTest`, in simulated time, and `TakeoverTest.oneElectionIsEnough…`, on Ratis. Without the fix the latter fails, and so do the former's cases of all leads at once and of handing back. Its other cases check that
one hiccup, one bad link, a lossy witness and a busy leader move nothing.

**Runs.** Each on five cores of a shared machine.

| run | before | after |
| --- | --- | --- |
| `lossy_node_stalls_cuts.py` | on f5f98ea, a cut of 6.0 s in the first spell | seven spells, at most 2.2 s |
| seed 22 of `promise_check.py`, whole | 5.6 s, on four cores | promise 6 held. The four losses gave 2.2 to 2.9 s, and no sound node lost a lead |
| `bin/cutline check --seed 512 --nodes 6`, with 1,000 writes and 10 joins a second | 5.5 s, on six machines at full load | 3.0 and 2.8 s under 40% loss. A broken link broke promise 6, for [another reason](silent-link.md) |

**Tried and dropped.** The first follower to convict told all others, for whom one stall was then enough for 30 s. In a real run a node that was losing packets itself took a lead from a sound one that way.

**Cost.** One new call, which an older node does not serve, so a new node leaves the takeover to an older fellow. Replies to pings are a little longer. If the heir cannot stand, a lagging leader is refused for one second in five.
A node that has lost packets may wait 45 s for its leads.

**Left.** Where cores are so short that nodes pause for a second at a time, a cut can still age beyond 5 s. With the rule as it is, but for lag as a witness, five cold nodes had 5.5 s in the first of five spells: 2.3 s until the verdict, 1.5 s
for the elections and 1.3 s for the new assembler's first cut. The host took a quarter of the cores' time in that run. In the dropped version's run on four cores, cuts were 5.5 s old before the first fault, and 10.5 s in it.

For 45 s after a node's other links have all been lossy, its count must be so high that in effect only the rule for lag holds. An index that is created meanwhile may give the lossy node a lead, which it then loses. And once the
formerly lossy node kept going round one of its links for a minute after the loss had ended, while the cluster was not yet well. That was not traced.

**Promise 4 in those runs** was mostly the cores'. In traces of the assembler, the late rounds lacked whole nodes whose own pulse showed pauses of 0.5 to 2 s, or groups that refused a bracket widened by such pauses. With cores to spare, cuts were 0.3 to 0.5 s old
straight after a fault. But handing leads back voids the rounds around it, for about a second on busy cores, and the two together pass 1.5 s. In seed 22 the p99 was 1.1 s on busy indices and 1.7 s on the idle one, all from one second in which replicas were being moved.
In seed 512 it was 1.3 to 1.6 s, and the oldest cuts came just after a hand-over. Nothing was changed for this.

**The shunning attacked.** Someone else read it for lost writes, and found no way: it only refuses appends, and the heir needs the usual votes. By reading, where the heir may not stand or one ally is still recovering, the others
refuse a lagging leader for 1 s in every 5 to no purpose, until that has passed. This was not staged.

## A voter that is recovering (K50)

**How it showed.** That lead was staged on real Ratis, and was worse than it had seemed. Among five voters, with one recovering, a lagging leader was not replaced in a minute.

**Cause.** Any ally's refusal ended the attempt, after the others had begun to refuse the leader. That is meant for an ally that is standing already.

**Fix.** A recovering replica refuses with a code of its own, and then counts as absent. The rest must still be a majority of the voters.

**Test.** `TakeoverTest.amongFiveVotersOneThatIsRecovering…` failed before.

**Cost.** None in formats. An older node objects as before, and takes the new refusal for an objection.

**Left.** A half-added voter with the longest log still makes an attempt fail, as does a lack of three trusted followers among five. Both were only read.

## Loss on every link (K50, open)

With 5% loss on every link, cuts still age beyond 5 s now and then. That is more than the one node in trouble that promise 6 covers. We ran simulated stories of two minutes on five nodes:

| change | stories with a cut of 5 s | p99 of the age, ms |
| --- | ---: | ---: |
| none | 11 of 60 | 3,315 |
| (a) ask a leader again when its bracket has narrowed by half | 7 of 60 | 3,099 |
| (b) take a detour that is 400 ms faster, where it had to be four times as fast | 3 of 30 | 3,297 |
| (c) no takeovers at all | 9 of 60 | 3,249 |
| (a), with probes from up to 4 s before the instant | 4 of 30 | 3,149 |
| (a), with a hold that shrinks by a 64th and not a quarter | 12 of 60 | 3,314 |
| (a), (b) and (c) | 10 of 60 | 3,149 |
| those three, with that hold | 13 of 60 | 3,114 |

None is clear of chance, so none was kept. Our guesses had been refused brackets, slow detours and needless takeovers. But the stories that we traced had several stalls of 1.4 or 3 s, on different links and one after another,
including on the detour just taken. A cut needs every leader's link, and then the reader's. A real fix would send each late beat by a second way at once. That was not built: busy nodes look late too, and it would double their beats.

`LossyNodeTest.expectedToFail…` shows it.

**One lossy node, again.** On c2731c67, five processes shared three cores with a build and its tests. The script's seven spells gave cuts of 1.2 to 2.6 s, and it said `ok`.
