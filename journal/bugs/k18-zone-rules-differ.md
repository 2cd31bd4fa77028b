# Nodes with different time zone rules disagreed in silence (K18)

Found by the developers, by reading. `repro/zone_rules_follow_the_jdk.py` runs a node on a JDK with altered rules.

**The cause.** Documents and queries take a region's rules from each node's JDK, and nothing compared those.

**The fix.** A node takes its rules from ThreeTen-Backport, which comes with the build (`ShippedZoneRules`). So replicas, replays and queries agree whatever the JDK. A test pins the edition, since another needs a wire level.

| not chosen | why |
| --- | --- |
| Health names nodes whose editions differ | That was built first, and prevents nothing. It stays for a JVM whose agent uses a region before the node starts. |
| Refusing the odd node | It would forbid every change of JDK. |
| The rules in the metadata | Every node stores that whole at each change, and replays would need each earlier edition. |

**The test.** `ShippedZoneRulesTest`. Only the script shows that a node uses them.

**The cost.** New rules take a new build. The library has tzdata 2026e, in the variant that keeps each region's own history before 1970, where the JDK merges about a hundred regions into others. It lacks the obsolete `SystemV/` names.

**What is left.** An earlier build goes by its JDK. So during the upgrade from one, a date that names such a region can still differ between replicas.
