# Metadata that had lost entries made nodes delete the only copies

Found by the developers, in their own tests and reviews.

**How it showed.** By reading, in [the audit of deletions](../what-deletes-data.md), and then in a test. After `accept-metadata-loss` the metadata may have forgotten an index, or that a group
had moved. Every node then deleted the replicas that were no longer listed, with one line in its log. For a forgotten move, that is all the data of an old index.

**The cause.** A replica that the metadata does not list was always taken for one that it had taken away.

**The fix.** A replica's folder records the version of metadata that listed it, and how often that had been rescued (`Listing`). If the metadata that no longer lists it is older, or has been
rescued since, the folder is moved to `forgotten/` with a warning. Nothing deletes it there.

**Test.** `AcceptedLossTest.theReplicasOfAnIndexThatTheMetadataForgotAreKept`.

**Cost.** One small file for each replica, which older builds ignore. After a rescue, a node that was away also keeps replicas that were rightly moved or deleted meanwhile, until an operator removes them.

**Attacked.** Old disks take the metadata back with no rescue. Once its version had caught up, nodes again deleted the only copies of a forgotten index and of a forgotten move
(`RecoveryTest.metadataThatGoesBackWithNoRescueDeletesNoOnlyCopy`). And `accept-data-loss` deleted a damaged only replica, however small the damage.

A deletion now needs evidence. The metadata remembers the last 500 indices that were deleted, in a field that older builds skip. A replica of any other index goes only if its group is still listed, it is not
damaged, and some listed voter's log reaches its commit mark. Otherwise it is kept. That costs disk: what an override gives up mostly stays in `forgotten/`, and so does a replica that
was moved while its node was away, if no voter has its replica open when the node returns.

**Left.** No command takes such a folder back, and health does not mention it. After a forgotten move, an old disk at the source that has since taken as many entries again passes for up to date.
