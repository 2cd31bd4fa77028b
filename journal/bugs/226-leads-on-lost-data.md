# A commit after a failed flush doubled rows, and other leads on lost data

**Found by** models' independent tests of fd08bf64, which read these and had no time to run them.

**How it showed.** A read failed once as a flush published its segment. The next commit then held three rows for two documents.

**Cause.** A flush that fails lets go of its lock before the shard is stopped. A commit that waited for the lock added the same memtables again, and a merge could have dropped them.

**Fix.** `Upkeep` keeps the failure under its lock, and throws it again at any later flush, commit or publication. It costs nothing.

**Test.** `UpkeepTest` fails each disk operation of a commit in turn, and commits again. It failed at the fourth without the fix. The race itself was not staged on a process.

## Settled in other entries

| lead | entry |
| --- | --- |
| A restore fails for a late mount, two passing errors, or one full disk | [158](158-restore-fails-after-passing-faults.md) |
| An alias moves during a backup, or one refused alias costs the rest | [125](125-backup-older-than-its-cut.md), [140](140-copies-lose-views-and-details.md) |
| A snapshot is deleted and restored at once | [212](212-restores-race-their-rivals.md) |
| Manifests are never checked | [damaged pieces](snapshot-rests-on-a-damaged-piece.md) |
| Two named cuts share an id | [181](181-two-names-of-one-cut.md) |
| Two writers race with `x` and `x.y` | [215](215-leads-on-wrong-answers.md) |
| An imported sub-field has no column | [106](106-searches-that-meant-something-else.md) |
| `import` takes a short page for the end | [129](129-import-skips-or-revives-documents.md) |
| An override forces healthy metadata | [K10](k10-override-beside-a-majority.md) |

## No bug

- By reading, one false 404 for a snapshot's outcome frees nothing, since `Sweep.spare` asks twice. Two would.
- A salvage leaves out the pins beyond a flaw [on purpose](134-salvage-drops-sound-writes.md). Staged on one node, a query of such a named cut got 503, "no longer has the cut". It would have lacked the lost entry's rows.
- A forced configuration did not clash with one that another survivor had logged just after its last entry (`MembershipTest.aForcedSurvivorTakes…`).
- By reading, restored replicas that rank alike for `accept-data-loss` have had no write, and so hold the same documents. One with every shard sound comes first anyway.

## Staged and fixed

Each test failed without its fix.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An only replica's disk was lost just before its newcomer became a voter. `accept-data-loss` then deleted the newcomer's files, which had every write | Only a replica that had joined its group counted as a copy | Such files move to `forgotten/` if they hold a write | `MovedReplicaTest.aNewcomerThatHasCaughtUp…` |
| After a clean stop, an only replica stayed closed at a new address | It had sat out the node's last run, whose stop replaced the token that its note named | The node keeps the tokens of standing notes, in `node.stops` | `MovedReplicaTest.aNoteOutlasts…` |
| A `cluster start` failed, and so stopped its nodes, if another had just founded the cluster | It took any refusal for a failure | It goes on if the node is in a cluster | `ClusterCommandTest`, with a stand-in for the node |

## A slow link to S3 failed a snapshot

**How it showed.** At 100 KB a second, with a reason and nothing lost (`repro/fixed/slow_link_to_s3_fails_a_snapshot.py`).

**Cause.** A piece of 8 MB got 60 s, and a node that finished none for 90 s counted as hung. A restore's pieces had the same 60 s.

**Fix.** Both limits go by the bytes that move. `WatchedHttp` takes the place of the SDK's two timeouts: a call gets 30 s for each 16 KB that it reads, and 60 for each that it sends.
Each such step also shows that the node does not hang, and ends a copy that is no longer wanted. A limit that grows with the piece was not chosen, since a dead connection would then hold its stream for as long.

**Tests.** `SlowLinkTest`, and the script.

**Cost.** A store that takes connections and reads nothing from them fails a write after six minutes, where it took three, and the node's 90 s do not cut that short.

## Left

- `accept-data-loss` does not go on from such a newcomer, nor from a replica in `forgotten/`. Health names both, and `cutline salvage` reads them.
- A call to S3 still fails if what it has handed to the network's buffers takes over 60 s to leave them, as behind a proxy that takes a whole piece at once and has a slow link.
