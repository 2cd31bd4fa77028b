# Ratis over our transport

Ratis elects, keeps the log, counts commits and changes members. The rest of what it offers did not fit, for the reasons
below. Unless a figure is given, a choice was made from reading its source, and the other way was not built.

## One server for each copy, and restarting it as a tool
A Ratis server keeps all its groups under one folder and one lifecycle. We give each copy a server of its own, so a copy
fails, closes and is deleted alone. It also makes a restart cheap to reason about, and we use that wherever Ratis's state
has to jump: to install a snapshot, and to force a membership. We stop Ratis, change files, and start it through the same
checks as after a crash. Ratis's own installation clears the log writer's queue from another thread, and wants the files
in its own folder. The gate outlives the restart, so a lagging copy that the quorum needs does not become doubtful again.
The price is about ten threads a copy, and up to a second for each stop, because the log writer polls at that interval.

## Transport
A custom `RpcType` sends votes over our transport, and peers are known by name. For entries we replace Ratis's appender
(`Replicator`). Its own never forgets what a follower acknowledged, sends no heartbeat while an append is under way,
and tells a follower of a commit only with the next entry or heartbeat, which would leave scans on followers behind the
cut. Ours has one append under way, of up to 1 MB, on the write lane. It pings on the control lane while it waits, and
sends news of a commit after 50 ms if no entry comes to carry it.

`confirmLeadership` is a round of term checks, one message a peer for all the groups that ask together.

## Large entries
Ratis gives each copy a direct buffer as large as its largest entry. At 20 MB and 20 copies that is 400 MB a node, for a
rare case. Entries are cut into parts of 256 KB and put together when applied; an entry that was cut short by a change of
leader is dropped alike on every copy. The buffer is 258 KB.

## Settings
| setting | value | why |
| --- | --- | --- |
| election timeout | 1.0 to 1.4 s | A follower sleeps a whole timeout before it looks, so it notices after 1 to 2.8 s. That leaves room for one split vote in 5 s. |
| heartbeat | 200 ms | Five may be late before anyone stands. |
| resigning | no quorum for 1.4 s, seen twice | Ratis checks only when idle, so a busy leader that can send but not hear would stay for ever. |
| wait after resigning | 1.4 s, from 10 | The copy that resigned may be the only one that can win the roll call. |
| close after a pause | never, from 60 s | A node was stopped for 65 s and carried on. |
| log files | 4 MB, one cached | The heap holds the open file and one more. |
| truncation | behind the durable state, less 8 files | A short absence needs no snapshot. A follower that is catching up holds the log back, by 1 GB at most. |
| retry cache | 1 s, from 60 | Nothing is retried. Results reach the caller as objects, and are not in it. |

## Files
Ratis syncs the contents of its files but not their names, so we sync the folder whenever the set of log files has changed,
before the entries in a new file are acknowledged. Every file is checked before Ratis opens it. A flaw in the last file is
cut off as a torn tail, unless [it lies among committed entries](bugs/05-flaw-in-the-last-log-file.md). That, and a flaw elsewhere, is corruption.
Ratis's two small files have no checksum. We remake the voters from a checked file of our own. A vote that does not parse is
[made afresh](bugs/01-full-disks.md), and the doubtful-copy rule covers its loss.

Ratis's shutdown can spin if the state machine throws during it, and after a failed sync it leaves all but the last entry
of the batch waiting. So the machine's errors never reach Ratis, and we do not wait on an append once the copy has failed.
It also spins if a read of the log fails, and waits too little for its writer, so [we end both threads ourselves](bugs/disk-error-wedges-replica.md).

Ratis also closes itself when a voter on its way out is due to stand, and our next upkeep starts it again. A request for a report
that came in between found the log closed, and that failed the whole replica. A node would reopen it, but `HalfChangedTest` has nothing that does,
so there the group, which needed that voter for its recovery election, stayed without a leader. We first suspected the day's change to
recovery elections; the build from before it fails in the same way. Now such a request is only refused. With 12 to 16 runs at once on four busy cores,
that older build failed 10 of 48, and the mended one none of 120.

## Snapshots
The leader pushes pieces of 1 MB, each with a CRC-32C, on the bulk lane. One throttle for each node covers both directions,
since a wiped node is fed by several. The machine takes the files first and the old log is deleted afterwards, so a crash
in between loses nothing. The entry that names the voters travels with the files. A broken transfer starts again.

## A leader with a slow disk
Ratis commits nothing that the leader has not synced, so one hung disk would stop its groups while their heartbeats went
on. Resigning on any slow sync would cause elections whenever a shared disk stalls. A leader hands over only when a quorum
of followers synced an entry 1.4 s ago and it still has not.

## Figures
Single runs on a 32-core machine whose load average was about 90 from other work, so they are rough, and on the high side.
Three hosts in one JVM over loopback, 24 groups of three, a machine that does nothing, fsync on:

| | |
| --- | --- |
| last copy opened to first leader | 88 ms median; 692 ms at worst |
| idle | 0.76 core and 688 threads for 72 copies. Most is heartbeats; a quarter of the threads' time is Ratis's own polling |
| 50 entries of 20 KB a second in each group | submit 9 ms median, 77 ms p99; 4.5 cores; 8 MB of heap a copy |
| term checks for all groups, ten times a second, under that load | 2 ms median, 21 ms p99 |
| one entry of 20 MB | 427 ms |
| empty disk to trusted, by a snapshot of 320 MB in 2,003 files | 7.9 s, of which the throttle accounts for 3.2 |
| the leader of all 24 groups loses its network | new leaders after 1.5 s median, 2.2 s at worst |

At a load average of 300 the same probe fell behind by seconds, yet the failover took 2.3 s at worst.

On three real processes under bulk writes, the longest gap between acknowledged bulks was 1.3 to 2.3 s after a kill, and
2.4 and 2.5 s when a node that led groups was stopped with SIGSTOP. After killing two nodes or all three it was 9 to 16 s,
which includes starting the JVMs and opening the shards; I did not measure how it divides. With one node wiped, one old and
the third down, nothing was acknowledged until the third returned. After that series of faults, the last document of each of
the 2,569 acknowledged bulks was present, at version 1.
