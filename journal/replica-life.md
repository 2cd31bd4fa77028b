# A replica's life as a pure function

**The problem.** Sixteen bugs of one round were a replica that was opened, dropped or salvaged wrongly. `ManagedReplica` decided that in five methods, by five volatile flags and six kinds of mark.
It slept and asked peers in the middle of deciding, so no test named it: only whole clusters reached it, each in one combination.

**The design.** `ReplicaLife` has three situations: closed and wanted, caught up, and dropped. Each is a record of facts with one method, which gives a `ReplicaDecision`: ask this, first do that, open, wait, or get rid of these files.
`ManagedReplica` gathers facts and obeys. `ReplicaFiles` touches the disk, and `PeerInquiry` the network. What the process has found out is one immutable `ReplicaCondition`.

| option | why not |
| --- | --- |
| Gather every fact first | To prove containment reads a whole log and may wait 10 s. An ordinary start needs no peer's answer |
| Pass the peers in as an interface | Shorter, but the function would still block, and a test could not see what it did not ask |
| One action at a time, deciding afresh after each | The stamp that says that a group has started leaves with the files that are set aside. The next decision would make a blank whole. So a rebuild is one list of steps |

**Every deletion names its proof.** Writing them down showed that "another copy contains it" is only one of four.

| proof | what it rests on |
| --- | --- |
| a peer contains them | lineages, or for the metadata the length of a log |
| they never counted | They have no mark `whole`. Either they hold no write, or their group has gone on by Raft alone |
| they were given up | The index was deleted, or metadata that descends from their stamp has replaced the group. Whole ones lie in `deleted/` for a day, if there is room |
| they were succeeded | Only for the metadata, whose roll call has admitted the new replica |

**The tests.** `ReplicaLifeTest` follows both answers to every question, from 49,152 dropped replicas and some 31,000 closed ones, in about 2 s. It then stops a rebuild and a drop after each step, on real folders, and starts again.
Salvages and restores are decided there but not carried out: `SalvageTest` and the snapshots' tests do that.

**Bug 296, found by writing the proofs down.** "They never counted" rested on `Files.exists`, which is also false when the look-up fails. One I/O error at that moment deleted a whole replica without asking any peer.
Now only "no such file" counts. `aMarkThatCannotBeLookedUp…` failed before.

**A wrong first fix.** It took any failed look-up for a whole replica, also where no folder was set aside. That is looked at several times a second, so a disk with passing errors would have closed sound replicas.

**What it cost.** About 550 lines more, where the review expected a few less. An open replica looks up four more marks every 400 ms.

**Its rest.** A crash between setting files aside and stamping their successor lost the stamp. If the metadata had also forgotten that the group started, the blank was then marked whole.
Now the stamp of files in `damaged/` or `forgotten/` counts too, which needs no order of writes. `ReplicaLifeTest.aCrashAfterAnyStepOfARebuild…` failed without that.
