# Bug 40: one node's bad disk stopped cuts and writes

Found by the outside check of f5f98ea.

**How it showed.** A node whose disk hung kept all that it led, and committed nothing (`hung_disk_keeps_its_leads.py`). One whose syncs took 2 s was handed its leads back again and again, and each time
the group stood for 13 s (`slow_disk_gets_lead_back.py`). Seed 16 of `promise_check.py` broke promise 6.

**The causes.** Ratis commits nothing that the leader has not synced, and a leader's heartbeats need no disk. `LeaderWatch` was meant to end such a lead, but:

- It runs on the replica's serial thread, which also lists the log, and so hung with the disk.
- It looks only at the log. A leader that hangs while it applies an entry, as the assembler's next post waits for that, shows nothing there. We found this by reading.
- Ratis refuses a hand-over until the leader has synced and applied its first entry, and during a change of voters.
- An idle replica is caught up however slow its disk is, so it looked fit to lead.

**The fix.** A thread that does nothing else writes and syncs one byte, and lists the data folder, four times a second (`OwnDisk`). Each pong says how long that takes. A disk is slow once every probe for 1.4 s has taken over 0.5 s, or failed.
If a majority of a group's voters are also four times as fast, the leader holds back new entries and tells one of them to stand (`Abdication`). That needs neither its disk nor its serial thread, nor Ratis's consent.
The old check of the log now ends in the same way. A node whose disk is slow, and twice as slow as the leader's, is handed no lead for 30 s. The metadata is a group like any other, so the assembler moves too.

The probe waits in none of the node's queues and needs next to no CPU, so a node that is only busy is not taken for one with a bad disk. [An earlier rule](../refused-work.md) did that harm. Where all disks are slow, no lead moves.

**Tests.** `AbdicationTest` has real Ratis, with a serial thread that hangs and with a leader that never gets ready. Both fail if the host does not act on the probe. `OwnDiskTest` has the verdicts, in simulation. Both scripts now say `ok`.
`bin/cutline check` has two new faults, `slow-disk` and `hung-disk`, which are dealt only by name.

**Runs,** on four cores of a busy machine. **Seed 16 now keeps promise 6, but did not pass.** It was run twice, and missed promise 4 each time, by the oldest of about 95 answers on idle indices.

| run | beside the bad disks | what else |
| --- | --- | --- |
| seed 16, when a lead went back after 5 s | oldest cut 3.1 s, writes stalled 3.0 s | P4: 1,650 ms, as eight leads went back at once. A busy index had 1,766 ms before any fault |
| seed 16, with the 30 s | 4.1 s and 2.5 s | P4: 1,527 ms, just after the warm-up, before any fault or hand-over |
| `bin/cutline check --seed 40 --faults hung-disk,slow-disk@assembler,write-flood`, at 500 writes and 3 joins a second | 3.3 s and 1.9 s | The flood cost no node a lead. It broke promise 9, with a p99 of 7.9 s to an answer. f5f98ea broke it too, with 6.2 s |

The 30 s are for disks that come and go. They put off the return of the leads, and make it no cheaper.

**The cost.** Four small syncs a second on every node, and a file `node.probe`. The pong has two new fields, which an older build skips. An older node's disk counts as fast.

**What is left.** A group with one or two voters cannot do without the bad disk. A disk that passes the probe but is too narrow for the log loses its leads by the old check, and gets them back.
Reading the free space could hang too, which was [fixed later](free-space-hangs.md).

**Attacked.** Someone who had not written the fix made leaders give way at random on real Ratis for 70 s, through 321 changes of voters and 93 terms, and 96 times in the middle of a change.
No acknowledged write was lost, and no leader was confirmed after a later one. The metadata's leases rest on such confirmations, and not on an election's timeout.
Two runs on real nodes also hung the reading of free space, on the metadata's leader and on another node. A thread that takes writes did hang, but no query to the others failed, and cuts and writes stood for at most 2.7 s. Nothing was changed.
