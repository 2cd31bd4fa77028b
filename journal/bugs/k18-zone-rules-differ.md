# Nodes with different time zone rules disagreed in silence (K18)

Found by the developers, by reading. Two JDKs were never run side by side.

**The cause.** Documents and queries take a region's rules from each node's JDK, and nothing compared those.

**What changed.** Each node reports its edition of the rules, and health names the nodes of each if there are several. The colour stays, since a change of JDK waits
for green after each node. The field may be skipped, and is of wire level 8.

**The test.** `ZoneRulesTest`.

**What is left.** The nodes can still disagree. To refuse the odd node would forbid every change of JDK. To refuse all regions meanwhile would stop queries in zones
that have not changed. A fix needs the rules in the metadata, so that a log entry says which it was read by.
