# Cuts age while leads are handed back

This is K51. It is [fixed](#the-old-leader-vouches-until-its-heir-serves).

**How it shows.** Found by `repro/checks/promise_check.py`, in seed 502: the p99 of `age_ms` was 1.9 s, all from one second in which a node that had returned got its leads back (promise 4).

**Cause.** A cut needs every group at one instant. Nobody vouches for a group from its leader's vote until its heir is ready. The rounds of the 200 ms before are lost too, as they are asked too late, and the first good round takes
some 400 ms more. So cuts age by about 0.7 s more than the election takes, and one of over 0.8 s breaks the promise.

Three processes on two saturated cores were traced through five returns, with 30 hand-overs. Their elections took 0.25 to 0.6 s, and cuts aged 1.0 to 1.2 s. But five took 1.4 to 1.7 s, all in the first round after a return.
In the logs of quicker ones, the time was spread over a dozen steps in Ratis, most of them at the heir, which was running that code for the first time beside its compiler. The longest was setting up as leader, at up to 250 ms.

**What it is not.**

- The hand-overs are not strung out. Those of one round began within 25 ms of each other, as [intended](../fault-check.md).
- The heir is not behind. It had at most one entry left to apply.
- In the quicker ones it is not the disk, where a sync took under 4 ms. That was not measured beside the slow ones.

**On one-core machines,** with leads going back only after 30 s, two rounds of hand-overs among [256](../256-nodes.md) aged cuts to 1.8 and 1.4 s, from the usual 0.8. Their heirs had not restarted, so waiting for warmth is not enough there.

**A later attempt to stage it failed.** Three trained nodes on two nearly full cores went through three kills and returns, with three groups, beside up to 20 joins and 1,000 writes a second. The oldest cut in the 40 s after each was 0.7 to 0.8 s. Nothing had been mended, and nothing was changed.

**Leads, not tried.** A leader that has stepped down could still vouch for instants before its last confirmation began, which would save a round or two. An heir could vouch for instants before it led, if it had already applied all that it inherited. That would save about 0.3 s, too little for the slow elections, and it changes the proof that cuts are whole.
Or leads could go back later, when the node is warm: no election of a second round took over 0.6 s. And by reading, a leader that leaves its group in a move hands over at once, not in the common round, which may have had a part in seed 22.

## The old leader vouches until its heir serves

Waiting for a warm heir was not enough, since warm ones were slow too. So cuts no longer depend on the election's length.

**Fix.** A cut's number must cover all that was revealed by its instant, and only a leader that serves reveals anything. So one that has handed over goes on vouching, if every voter then says that it has not served in a later term, and has seen none beyond the next ([`Vacancy`](../../raft/src/main/java/io/cutline/raft/Vacancy.java)).
A majority would not do, since only the heir knows whether it serves. The first objection or silence ends that. So does a change of voters or of their nonces, or a failed write, which [no cut may pass](193-failed-write-after-a-read.md).

**Tests.** In `HandOverTest`, cuts stay under 0.8 s through elections of 1.3 and 3 s, and both cases fail without the fix. The test used to stage an election by silencing the whole group, which no fix could pass. Its model now has the leader vote, and the heir get ready that much later.
`CutSimulationTest` adds hand-overs to its storms, and tears cuts if the voters are not asked. `VacancyTest` runs the check on Ratis.

**Cost.** During a hand-over, ten calls a second for each group and voter. The call is of wire level 8, so nothing changes before `finish-upgrade`. Writes still wait for the election. If a voter is away, cuts wait for it too, as before.
A silent heir can delay the old leader's answers for its other groups by a second, once.

**On real processes.** [The half hour at a quarter](long-run-was-void.md#two-smaller-runs) had the fix, and 26 hand-overs. Around each round after a return the oldest cut was 0.53 to 0.56 s, and in the drain 0.89.
The run at an eighth lacked it, and had 0.5 to 2.0 s, and 1.7. But its cores were far busier, so the two do not measure the gain. Neither looks for torn cuts, which only the simulation has done.
