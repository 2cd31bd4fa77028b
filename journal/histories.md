# Histories of the metadata never merge by themselves

## The problem

At ba9da66c the higher version won wherever two states met. Four scripts showed what that cost, on real processes:

| script | what was lost |
| --- | --- |
| `given_up_majority_loses_later_writes` | 20 of 20 writes, sent after both overrides had answered |
| `metadata_loss_ignores_a_live_node` | 18 of 18 and 100 of 100 documents, which a node that never stopped held |
| `old_disks_make_index_vanish` | an index of 50 documents, with green health |
| `metadata_loss_undoes_later_deletion` | an acknowledged deletion |

No [lease](write-lease.md) helps. Two nodes of three must go on without the third, and they grant their own leases.

## What was built

- **Descent.** Each leader draws an id, and stamps the entries that it logs. The state lists these *reigns*, each with the version that it went on from. A log can fork only between two leaders, so a reign and a version name one state.
  Entries of ba9da66c have no stamp, and replay as they did.
- **Every node stores the newest state,** and names it in each call to the leader. A leader that lacks it logs that, and serves nobody from then on. Going through the log settles two things at once: a leader that is merely deposed
  cannot raise a false alarm, and the verdict outlasts the witness.
- **An override draws a history id,** which every call by name carries. It starts from the best state in reach. Each survivor stores that plan and changes its history in the step that forces it, so a crash leaves nothing that running the command again does not mend.
- **A node changes sides by itself** if the other history has the last change that a client made in its own, and the last write of each replica that would not go on. Otherwise it takes `rejoin`.
- **Cut ids** count in a block that the history id picks.

## Options

These were weighed by reading. Only the chosen ones were built.

| question | not chosen | why |
| --- | --- | --- |
| How to tell that metadata went back | history id and version | Old disks fork it with no override, and the fork soon passes the witness's version. With the reigns ignored, 3,952 of 5,000 seeds fail. |
| | Raft terms | A lone voter on an old disk leads in the same terms again. |
| | a hash of each state | It shows equality, and descent only with every hash kept. A reign takes about 12 bytes, and only if it changes the state. |
| What counts as a dropped write | the commit index | It errs low, and elections lengthen a log with no write. The last logged write is looked up in the other side's lineage. One that was never committed can so hold a node back for nothing. |
| A disk that cannot store the state | stop acting | A full disk could not hear of the deletion that frees it. The node waits 400 ms, goes on from memory, and makes no new replica. |
| Cut ids | a string with the history in it | Sessions, the checker and clients compare them as numbers. Blocks keep that, and two siblings share one about once in a million times. |
| `rejoin` on a node that has served | change sides in the running process | Its cuts, views and epochs would have to go backwards. It stops, and the next start finishes the job. |

`Era` stays, to keep versions, terms and epochs above those that were lost. ba9da66c has the code in which it decided.

## What failed

`HistorySimulationTest` runs the deciding code under crashes, partitions, old, empty and copied disks, clocks set back and overrides that are cut short. It checks each decision against the plain set of every state's ancestors.
Its Raft is a model, and its groups have one replica. `TwoHistoriesTest` has real nodes.

- **A node that the override had reached was let in unjudged.** It could meanwhile have gone back to the given-up majority and been given a replica (9 of 30,000 seeds). Requiring that the new history knew its placements was the wrong fix:
  1 of 50,000 still failed, with writes on a fork that had moved nothing. Its very state must be an ancestor.
- **A halted leader answered the polls that it was holding.** Its own node stored that state, and then bore witness against the true history, which halted too. `FormingTest` found it.
- One failure was the simulation's own: it took two forks' epochs of one number for the same.

50,000 seeds pass. Of 5,000, these many failed with a decision broken by hand:

| broken | seeds |
| --- | --- |
| the override starts from the node that was asked | 1,653 |
| a node joins whatever changes it knows | 1,412 |
| a node joins whatever writes it holds | 129 |

## Costs and limits

- Each node syncs one small file for each change of the state. That was not timed. Cuts do not change the state.
- After a recovery election the metadata waits up to 4.5 s for a node that was up and has not called.
- A node keeps the last 1,000 reigns, and more while any node is down. A state from before those is taken for an ancestor.

## The fine print at 10d010e9

`accept-metadata-loss` begins a new *history* of the metadata. Nodes in different histories do not work together, and [never merge by themselves](histories.md).

| the nodes that it gave up | what they do |
| --- | --- |
| still run, and are a majority of the old voters | They stay a cluster of their own, and go on serving. Their health is red once they hear of the other. |
| return, or have no leader, and hold no write or change that the new history lacks | They join it. One that never stopped first waits for its leases to lapse, for up to 60 s. |
| return with something that it lacks, or a replica of an index that it has deleted | They serve nothing, and keep their files. Their health is red and says why. The cluster's is yellow, and names them. |

```sh
bin/cutline admin rejoin --http NODE:9240      # or POST /_cluster/_rejoin
```

That makes this one node leave its history for the other, **and what only it holds is lost to the cluster.** Replicas that cannot go on there are moved to its `forgotten/`.
Run it before `accept-data-loss`, which gives up no node that is heard from in another history: the replicas of groups that were not forced come back whole.
You may keep either side: run it on each node of the other, after a [backup](../docs/operating/snapshots.md#backup-and-restore) of that side if you want its documents. A node that has served in its history, or was a survivor of the override, then stops, and joins at its next start.

Cut ids jump ahead at the override, to as many as 19 digits, and compare only within a history. A `min_cut` from another is refused. So may be one that the surviving voters had missed.
