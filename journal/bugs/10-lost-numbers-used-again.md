# New writes hid a loss, and cached queries went on counting the lost rows

Found by the outside check of f5f98ea.

**How it showed.** An index without replicas got an old disk back while clients were retrying their writes. SQL should have failed with "has lost
writes". It answered, and views gave other rows than a fresh run at the same cut (`repro/fixed/unnoticed_loss_gives_wrong_answers.py`).

**Cause.** The assembler compared a leader's newest sequence numbers with the last cut's. New writes took the lost numbers before it first
asked. Raft's term and index would not have told either: a lone replica that starts twice from one disk leads in the same term twice.

**Fix.** A group's machine keeps a `Lineage`: for each of its recent terms with entries, the time in that term's first entry and the index of its last. It
follows from the log, so all replicas agree, and it is saved in the checkpoint. Leaders send it with each answer. The ledger keeps the last
entry behind each group's published numbers, and a leader that lacks that entry ends the epoch. The check is made again just before a round is published.

Between the restart and that verdict, the replica could still have served the last cut with new rows under old numbers. So a group's only replica
now serves no query until a cut from after its process began covers its index (`CheckedShards`). After a loss none does.

**Tests.** `CutServiceTest.aLossIsNoticedAlthough…` and `aLoneReplicaThatHasStarted…` each failed with its part of the fix taken out. `GroupCopyTest`
checks the lineage across restarts. The cut simulation now carries lineages, so a false verdict would show there as a stuck index.

**Cost.** Up to nine marks of three numbers for each group in each answer, and one in the ledger. They are added fields that an older build skips. After a
restart, a lone replica serves queries only from the first cut on, and not at all while another group of its index has no leader.

**Attacked.** Someone else gave two of three voters old disks, and paused the metadata so that no verdict came. The third voter, and in another run a learner, answered 1001 at a cut whose sum
was 11 (`repro/fixed/old_disks_serve_an_earlier_cut.py`). By reading, a held cut could be served so after the verdict too. Now every replica waits for a cut from after its process began, and from after any
recovery election that it lived through. A learner tells those by its voters' new nonces. No replica serves an epoch that has lost writes. The tests are `CutServiceTest.aReplicaThatHasStarted…`, `aNodeThatNeverStopped…` and
`LearnersTest.aReplicaThatLivedThrough…`. It costs availability: after a recovery election, an index answered again only with its next cut.

A further attack found that this cost is larger for an index with two copies. If one node returns and cannot open one of its groups, the other groups hold recovery elections, and no new cut can come.
The copies that never stopped then refused held cuts and stale reads, which f5f98ea serves (`repro/fixed/held_cut_lost_when_second_copy_half_returns.py`). That is mended below.
 Five plain pauses, kills and restarts in turn failed no query and lost no held cut, with two copies or three. The script of the old disks stalled where it had taken away three of the
metadata's five voters, and the cluster was well once the paused ones went on. It now avoids those layouts, and both its forms still show the wrong answer without the fix.

**The survivor's held cuts.** The wrong answer needs a replica that lacks a write of the cut, and is given another under its number. A replica never takes back a write, so what it
held of a cut before the election stays right. Twice a second `CheckedShards` notes, for each replica that is beyond doubt, the lower of its newest number and the last cut's. After an election it
serves up to there, and no further until a new cut comes. The note is of that very replica, so one that is reopened or rebuilt has none. The test is `CutServiceTest.aReplicaThatLivesThrough…`. It changes no format or message.
Someone else read this for a way to serve a cut that a loss had made wrong, and found none. The four scripts said `ok` on the final code. No new case was staged.

**Eight terms unheard.** A lineage had only eight terms, and a mark older than those passed for sound. A group now keeps a thousand. Answers still carry eight. If those do not reach back to the ledger's mark, the assembler
takes no numbers from that answer, and asks with its probes for the whole. Past a thousand it ends the epoch, as the group can no longer show that it lost nothing. `CutServiceTest.aLossIsNoticedAlthoughManyTerms…` failed before, with 12 terms and
with 1,001, and `manyTermsUnheardAreNoLoss` guards against a false verdict. It costs up to a thousand marks in a checkpoint, a few rounds more for such a group's first cut, and two added fields. An index that gets no cut through a thousand
terms with writes needs `accept-data-loss`, even if it lost nothing.

**What is left.** A survivor that had not applied all of the last cut half a second before the election refuses that cut until the next.
A loss is missed if no cut had held the lost writes, in which case no answer depends on them. The term in which a folder of an older build was last written is not covered.
