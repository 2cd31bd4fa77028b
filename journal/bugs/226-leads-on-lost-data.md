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

## Not examined

- `accept-data-loss` may rank restored replicas alike, and may pass over a newcomer that has the data, or a whole replica in `forgotten/`.
- A forced configuration may clash with another entry after a crash.
- A clean stop replaces a token that older notes rest on.
- Of two `cluster start` at once, the refused one may stop the nodes.
- A link to S3 of under 0.5 MB/s may fail every copy.
