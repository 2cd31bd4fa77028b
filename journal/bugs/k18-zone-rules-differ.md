# Nodes with different time zone rules disagreed in silence (K18)

Found by the developers, by reading. `repro/zone_rules_follow_the_jdk.py` runs a node on a JDK with altered rules.

**The cause.** Documents and queries take a region's rules from each node's JDK, and nothing compared those.

**What was done.** Health names the nodes whose editions differ. That ends the silence, and prevents nothing.

| option | outcome |
| --- | --- |
| Rules that come with the build, from ThreeTen-Backport | Built in 33412087, where the script says `ok`, and taken out again. Its tzdata 2026e differs from the JDK's in about a hundred regions before 1970 and a few from 2026 on, and lacks the `SystemV/` names. With no wire level, replicas and replays would have disagreed in every upgrade, even on one JDK |
| Refusing the odd node | It would forbid every change of JDK |
| The rules in the metadata | Every node stores that whole at each change, and replays would need each earlier edition |

**What is left to try.** Those shipped rules, for the log entries from a wire level on. The JDK has one provider for a whole process, so documents would have to look up their regions by themselves.
