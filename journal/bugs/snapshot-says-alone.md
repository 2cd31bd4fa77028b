# A wiped replica was told by a snapshot that it was the only voter

**How it showed.** The independent check of the promises found it, once, in seed 641. An index grew from one replica to three, all nodes lost power, and the one that had had the only replica lost its disk.
It was sent a snapshot, elected itself, committed an entry of its own, and never followed the leader again. Its log then looked newer than its peers'.
The check of the first fix staged the same with the joint voters of the first step of growth, and with a restart of the other two: all 100 acknowledged writes were lost, in three runs of three (`repro/fixed/snapshot_says_half_grown.py`).

**The cause.** A snapshot goes with the voters that its sender has applied. A leader that has just started may have applied no more than its checkpoint, from when the receiver was alone. Ratis elects a lone voter without asking anybody, so the gate could not stop it.
Entries of the log were already rewritten for that reason (`Voters.standInFor`), and snapshots had been overlooked.

**The fix.** If those voters would let the receiver lead alone, the snapshot goes with the latest in the leader's log. A first fix knew only the lone voter, and not the only old voter of a change. Both paths now ask `Voters.letsLeadAlone`.

**The tests.** Each case of `MembershipTest.aWipedReplicaThatWasOnceAlone…` failed before its fix. So did the script, with `alone` and without.

**The cost.** None. No message changed.

**Attacked.** That check ran seed 641 with its fault `thin` alone on the first fix, and it held. Two refills from the log, interrupted by a partition and a power cut, lost nothing.
The second fix is that check's suggestion.

**Attacked again,** by another check, at fda76153, under light writes and on overloaded cores. No write was seen lost. The script said `ok`, and so did the check of the writes in seven variants of it:
five with a wiped disk and two with an old one, followed by kills, a second power cut or a partition. In four, the sender had applied voters that let the receiver lead alone. In three, a drain then moved the group to a new node; the rest did not get that far, by a slip in the script.
Metadata that had grown from one voter was tried six times, once with an old disk. Four runs kept every write and finished a drain, but in three of them the snapshot seems to have left too early to need the fix. One did not grow within the script's 60 s, before any snapshot.
In one, with the joint voters, the wiped node was told all three and every replica started, but the cluster did not settle within 130 s (cuts were 1.9 s old, and the JVMs paused for up to 1.6 s), so its writes were not checked.
On bcb5404 that staging told the wiped node the joint voters, and the metadata still had no leader after 130 s. Learners, and a move under way during the snapshot, were not tried.
