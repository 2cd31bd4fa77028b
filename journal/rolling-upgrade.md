# Rolling upgrades, and the tools under faults

*These wire levels are those of 2b570f3. The product has [others](wire-levels.md), and this check of the tools.*

## The problem

[Tagged encodings](tagged-encodings.md) made an older node refuse what it cannot read, where it used to misread it. That is safe for answers, but nothing kept
a newer node from sending such things. Within one day main gained a plan step, a kind of join table and a command, and one of the three had a check of its own.

We expected any mix of 48d38fed and that main to fail at once. It did not: on three nodes the check saw nothing, probably because every node holds
every shard and the small data seldom earns a new plan. On five nodes, with the new plans forced, five joins failed in two minutes with "this Fragment has a
field with tag 1". So an upgrade would have passed a small rehearsal and failed at size.

## What we do

Each new tag or field says since which *wire level* it exists, and the encoder notes the highest level that it has written. The cluster's level is one number in the
metadata, which its leader raises when every node has told it of a higher one. Three places ask whether a value fits that level: changes to the metadata, a scan's
fragment, and a divided join. The docs have the rules.

A fragment that does not fit loses its last step to the coordinator, until it does. That needs no knowledge of any feature: the coordinator runs the same operators, and is then
like one worker with all the rows. Once the cluster has the build's level, each check is one comparison.

## Options

Only the chosen one was built. The rest were settled by argument.

| option | why not |
| --- | --- |
| Each node's level in the metadata's list of nodes, as a skippable field | This was the first plan. An old voter would skip the field, see no change, and not count a new version of the state, while a new voter would. Replicas would then disagree on what a version means. So the level travels only in the poll, and the first new thing in the log is the entry that says that all can read it. |
| A check for each feature | Roles had one. The two new kinds of plan had none, because nothing reminds the author. Now `bin/schema` does. |
| Send it, and retry on another replica if it is refused | That happens already, and is why only five joins failed. With one node upgraded, most shards have no replica that could read it. |
| Plain scans for every query while builds are mixed | It needs no levels on tags, but moves every join to the coordinators at full load, for as long as the upgrade takes. |
| Raise the level by a command, so that the operator can still go back after the last node | Safer for the operator, and a fair next step. But a forgotten command leaves a cluster slow and without its features, and a new cluster would need it too. |
| Raise the wire version, and refuse 48d38fed | Not needed: all that main had added was new tags and fields. |

## What was run

`bin/cutline check --upgrade-from`, from 48d38fed, on four cores of a busy machine, so the times are rough. Every join was replayed in DuckDB. "Forced" is
`-Dcutline.key_numbers=on`, which makes star joins use the new tables on so little data. Each row is one run.

| new build | nodes, load | steps | joins + probes | result |
| --- | --- | --- | --- | --- |
| 47733daf, without levels | 3; 10 joins/s, 1,000 writes/s | one upgrade | 498 + 1,400 | no violation |
| 47733daf, without levels | 5, forced; 10 and 500 | two upgrades | 977 + 3,996 | **five queries failed** |
| with levels | 3; 10 and 1,000 | three upgrades | 943 + 2,788 | no violation; writes stalled at most 0.4 s |
| with levels | 5, forced; 10 and 500 | two upgrades, one downgrade, four upgrades | 2,730 + 11,732 | no violation; writes stalled at most 0.6 s, and the oldest cut was 3.9 s |
| 23031a39 | 4, forced; 10 and 500 | four upgrades | 1,455 + 4,782 | no violation; writes stalled at most 1.6 s, and the oldest cut was 3.5 s |

**What failed.** The leader was meant to refuse an older node in its poll, and a simulation showed that it did. A real node of 48d38fed never got that far: it asks for the
state first, could not decode it, and asked again for ever with nothing in any log. That first request now carries the level too. A node of 48d38fed
still says only that it reaches no leader, and the reason is in the leader's log. Later builds are written to stop with the reason, which no real pair could show yet.
The refusal of roles among mixed builds has been seen only in that simulation.

## The tools under faults

`--beside tools` runs the real commands, and [judges](../harness/README.md#the-clients) them without the write history: their documents are numbered, so the right
contents are known. The tests of `import` use a real OpenSearch, which is too heavy here, so the check has a small stand-in with fixed documents.

We broke the tools by hand in three ways, and one run caught each: a row that `load` and `import` drop, a backup with one statement for each index, and
a failed backup that keeps its folder. `COPY` and `restore` share those comparisons, but were not broken themselves.

Two runs of the real tools found no violation. Both had three nodes and `--no-timing`, since the tools' JVMs overloaded the four cores.

| seed | faults | loads, imports, restores, backups and copies that were right | failures with a reason | tools killed |
| --- | --- | --- | --- | --- |
| 2 | two each of `kill`, `pause` and `partition` | 5, 5, 2, 11, 20 | 4 imports, 4 backups, 6 copies | 11 |
| 3 | a rolling upgrade, with three kills, a pause and a partition in between and after | 9, 10, 3, 22, 35 | 3 loads, 2 imports, 10 backups, 8 copies | 28 |

That is little for `restore`: five ended, and no fault made one fail. No `COPY` was broken off in the middle in these two runs, and one was in the run with the broken tools.

**A failed `restore` still leaves its index half filled**, and says beforehand that it must then be deleted. It talks to one node, and mostly fails because that node is gone. A deletion
sent then might also be applied late, to the index of the next attempt.

## Limits

- Only those three places check. No entry of an index's log has changed since 48d38fed, so a check there could not have been tested with real builds.
- Like the schema, a level sees shapes and not meanings.
- A query whose scan filter needs a new operator is refused until the upgrade ends, and is not filtered on the coordinator.
- Clients of the node that stops lose their connections. "No failed query" holds for the other nodes, and so needs clients that reconnect.
- Two commits with the same level may differ, since the level is raised once for each release.
