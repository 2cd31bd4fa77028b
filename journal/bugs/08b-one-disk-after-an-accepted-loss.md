# An accepted loss allowed writes to one disk for good

Found by the outside check of f5f98ea.

**How it showed.** It was found by reading. Among three nodes, an index with replicas waits for a second replica before it acknowledges a write.
After any `accept-data-loss`, even on an intact index, it never waited again.

**Cause.** The exemption went by the index's epoch, which only rises.

**Fix.** It is now a mark on the group (`GroupInfo.Rescue.excused`). The command sets it where it gives up a voter and leaves one member, and the
group's second member clears it.

**Test.** `AcceptedLossTest.aGroupMayWriteToOneDiskOnlyFromItsRescueUntilItHasGrownAgain` failed before the fix.

**Cost.** An added field in the metadata, which an older build refuses while it is set. A group that an older build rescued, and that still has one
member, lacks the mark: its writes wait until it has a second replica, or until the nodes that are gone have been drained.

**Attacked.** Someone else read it for siblings and new failures, and found none.
