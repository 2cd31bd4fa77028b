# Stalls and errors that were seen once

Found by models' earlier checks, which kept no logs (K38, K39, K58). Each was staged again, on three real nodes and three busy cores. The stories are those of `stalls_seen_once.py`, and none that ran to its end lost an acknowledged write.

| what was seen | staged by | outcome |
| --- | --- | --- |
| A node died as another's disk stopped erring, and cuts stopped | `death_after_disk_errors` | It showed in the second round, and is traced below |
| A wipe during the metadata's growth did not settle | `wipe_while_the_metadata_grows`, 8 rounds | The cluster was well within seconds, or the wiped node had still been the only voter. Health then named `accept-metadata-loss`, which mended it. The first sighting had a snapshot under way, and these rounds had none |
| A node went round a healed link for a minute | `lossy_link`, 4 rounds | Well within 4 s. The first sighting had five nodes |
| Near capacity, a wiped node stayed yellow | `wipe_under_full_load`, 3 rounds | Well after 23 to 40 s, with little data and no queries |
| `accept-data-loss` left an index red | `k38_override_leaves_groups_red.py`, and the two scripts that first showed it | Not shown |

So few rounds rule nothing out.

## The death after disk errors

**The cause.** An error stops a replica, which opens again in doubt, as after a restart. If a second voter dies before it is admitted, the group has one trusted voter of three. [Promise 7](../doubtful-disk.md) then makes it wait for the dead one. That is right, since a failed sync may have lost what was acknowledged. But health named no command.

**The fix.** Health [names the node and the override](k37-no-leader-in-a-change-of-voters.md#health). The story and `DiagnosisTest` check that.

## Ten bulks that got 404

The first came before the upgrade, so f5f98ea gave it. That build said "no such index" for an index whose groups had yet to elect their leaders. Later ones say 503, which `UnopenedIndexTest` guards. Its other false 404 for a write was [bug 112](112-woken-node-says-404.md). This was read and not staged, and nothing shows which of them that run met.
