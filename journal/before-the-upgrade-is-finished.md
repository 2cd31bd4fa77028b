# Gates, tickets and witnesses before an upgrade is finished

**The problem.** All three came with wire level 9. So [K16](bugs/k16-clock-faults-that-cancel.md), [122](bugs/122-abandoned-delete.md) and [128](bugs/128-two-processes-at-one-address.md) stayed open until `finish-upgrade`, even when every node ran this build.
A careful operator keeps the way back for days, and so kept the bugs.

**What we saw.** The way back rests on what is stored, and these protocols store nothing that 09c368c4 would have to read. So their messages are marked `@Since(early = true)`, which lets them be encoded at level 8, and each is used where its receivers know it.

| protocol | is used | how that is known |
| --- | --- | --- |
| tickets for documents | between any sender and leader of this build | The ticket and the count are skippable fields. A leader gives its reasons only to a sender that sent a ticket |
| tickets for the metadata | with any leader of this build | It says so in its answer to each poll, beside the time that a change needs anyway |
| gates | unless an earlier build has answered a beat in the last 4 s | Each echo says whether its node and those below it have gates. The others follow the kind of question that they are asked |
| witnesses | likewise | The metadata's log cannot hold testimony yet, so its leader keeps that in memory. Witnesses tell it again to each new one |

A node first takes all its peers for new, since that is the safe side. An earlier build passes over an opening, whose clock is not its own, so a wrong guess costs a round.

| option | why not |
| --- | --- |
| Finish the upgrade by itself once all run the new build | [No way back](wire-levels.md), just when it is most wanted |
| List each node's build in the metadata | An earlier leader drops the field, and its replicas would differ in their states |
| Gates on some links and brackets on others | A cut that one bracket can tear is no safer, and beats would need two paces |

**What is left** takes a running node of 09c368c4: its writes have no tickets, and cuts beside it go by clocks and lack witnesses.

**Tests.** Each of these failed while its protocol asked for level 9: `GatedCutsTest.norDoTheyBefore…`, `TicketSimulationTest.norDoesOneBefore…`, `LateChangesTest.soItIsBefore…` and `WitnessSimulationTest.soItIsBefore…`.
`CutSimulationTest`'s upgrade now restarts each node with the new build before the level rises. A node that goes back ages cuts to 0.85 s once, in simulation.
