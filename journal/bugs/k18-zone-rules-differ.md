# Nodes with different time zone rules disagreed in silence (K18)

Found by the developers, by reading. `repro/fixed/zone_rules_follow_the_jdk.py` runs a node on a JDK with altered rules.

**The cause.** Documents and queries take a region's rules from each node's JDK, and nothing compared those.

**The fix.** The rules come with the build, from ThreeTen-Backport (tzdata 2026e). They are registered beside the JDK's under ids of their own, so the earlier way runs unchanged (`ZoneEdition`).
From wire level 8 a leader marks its entries. Each shard commits the number of its first row from such an entry, and reads every source by that row's rules: at the write, at a flush, and for a field that is mapped late.
So a mixed cluster and a replay give what they gave. Queries change rules when the level rises, and drop their plans.

| option | outcome |
| --- | --- |
| Health names the nodes whose JDKs differ | Kept for earlier rows. It prevents nothing |
| An option of each date field | No field of an existing index would ever have had it |
| The shipped rules in place of the JDK's | Built in 33412087, where the script says `ok`, and taken out again. Its tzdata 2026e differs from the JDK's in about a hundred regions before 1970 and a few from 2026 on, and lacks the `SystemV/` names. With no wire level, replicas and replays would have disagreed in every upgrade, even on one JDK |
| Refusing the odd node | It would forbid every change of JDK |
| The rules in the metadata | Every node stores that whole at each change, and replays would need each earlier edition |

**The tests.** `ZoneEditionsTest` and `ShippedZoneRulesTest`.

**The cost.** A library of 0.5 MB, a few bytes in each entry, and a wire level for each later edition. A document that is written again may move to another instant where the two editions differ.

**Left.** Nothing recorded which JDK parsed a row below level 8, so those rows went by each node's until [bug 356](356-earlier-dates-differ-by-jdk.md) was fixed. A format with `z` takes [its zones' names](230-zone-names-shift-dates.md) from the JDK.
