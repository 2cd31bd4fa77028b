# Passing errors on every disk aged cuts by 20 s

Found by a model's attack on [the fix for one such disk](passing-disk-errors.md) (K64).

**How it showed.** `stalls_seen_once.py errors_on_every_disk` fails 4 in 1,000 changes to each of three disks. That stopped about two replicas a second, among twelve groups. A query of all their indices got cuts of 18 and 20 s.

**The cause.** No lead moves where all disks err. A leader whose replica failed just fell silent, and its group waited out an election's timeout. With a leader failing every second or two, some group was always silent.

**The fix.** Such a leader tells its best follower to stand (`HandOver.bequeath`). That is the message of any hand-over, and the follower needs the usual votes, so no write is at risk. If it fails, the timeout follows as before.

| oldest cut, in two rounds on three busy cores | before | after |
| --- | --- | --- |
| all three disks together | 18.0 and 19.8 s | 5.8 and 9.8 s |
| in turns of 6 s | 5.8 and 4.9 s | 3.4 and 4.8 s |

**The test.** `AbdicationTest.aLeaderWhoseReplicaFails…`.

**The cost.** None. No message changed.

**What is left.** Three faulty disks are beyond promise 6, and can still age a cut over 5 s. A group of one or two voters cannot do without a bad disk, since no write may rest on one. [A slow node with an only replica](41-slow-lone-shard.md) still makes other cuts 4 s old. Nothing was tried for those two.
