# Metadata that had lost entries made nodes delete the only copies

**How it showed.** By reading, in [the audit of deletions](what-deletes-data.md), and then in a test. After `accept-metadata-loss` the metadata may have forgotten an index, or that a group
had moved. Every node then deleted the replicas that were no longer listed, with one line in its log. For a forgotten move, that is all the data of an old index.

**The cause.** A replica that the metadata does not list was always taken for one that it had taken away.

**The fix.** A replica's folder records the version of metadata that listed it, and how often that had been rescued (`Listing`). If the metadata that no longer lists it is older, or has been
rescued since, the folder is moved to `forgotten/` with a warning. Nothing deletes it there.

**Test.** `AcceptedLossTest.theReplicasOfAnIndexThatTheMetadataForgotAreKept`.

**Cost.** One small file for each replica, which older builds ignore. After a rescue, a node that was away also keeps replicas that were rightly moved or deleted meanwhile, until an operator removes them.

**Left.** No command takes such a folder back, and health does not mention it. Metadata that goes back with no rescue, because two of its voters have old disks, is not noticed once its version has caught up.
