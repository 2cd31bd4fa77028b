# A start that is in doubt refuses

Three losses at ba9da66c each ended in "so the node must go on". It need not.

## An only replica at another address

A copy of its disk opened green, and 7 of 7 later writes were gone (`copy_of_only_replica_opens_green`). The original was dead by then, so no lease could help.

When a node's address changes, the metadata notes where each of its only replicas last served (`LastServed`). A clean stop adds the replica's last write. The replica opens at that address or with that write, or in the next epoch, which takes `accept-data-loss`.

- *Inodes and birth times* would pass the test, which copies files, and miss a snapshot of the volume.
- *The address on the disk itself* fails once a copy has been accepted: the original still finds its own address there.
- *Keeping the note until the next stop* would let a copy from that stop open after later writes. So it is withdrawn, through the log, before the replica opens.
- *The position alone* was built first, and was wrong. In 4 of 50,000 seeds of [the simulation](histories.md#what-failed), an original and an accepted copy reached one position by different writes. A clean stop also draws a token, which only that disk has.
- *The same address* at first vouched for any disk. A reviewer put an older one back after a clean stop, while the index got no cuts, and lost 7 of 7 writes although the note had them. There the replica must have got at least as far as the note.
- *Closing every replica before the note* left the metadata without its majority on two nodes, or on three with one down. An independent check moved two nodes in turn, and the second stayed red. The metadata's replica closes last.

With the address ignored, 235 of 5,000 seeds fail, and with the last write ignored, 19. `MovedReplicaTest` has real nodes.

The cost: a node that crashes and moves needs an operator, and so does a whole cluster that stops at once and moves, since the metadata has no leader to tell. An independent check saw that with three nodes: every only replica waited. Nothing is dropped then.

## A sole seed

On a folder of an earlier build it cannot know [whether its cluster grew](bugs/04-sole-seed.md), and 20 of 20 writes were lost. It waits for `confirm-alone`. A flag would stay in a unit file, and vouch for the next old disk too.
The folder's format cannot be the mark, since hearing of a newer roster rewrites that. So it is a file of its own.

## An unstarted group

Old disks could make the metadata [forget that a group had started and moved](bugs/forgotten-start.md), and it opened empty. The first plan was to ask each node whether it holds writes of that group.
That misses a group which was replaced, since the writes are then under another id. But any node with such writes has stored a state that the metadata lacks. So the leader only holds the start back until every listed node has called, and no new message is needed.
Without that, 25 of 5,000 seeds fail.

The cost: after a power cut in the middle of its creation, an index waits for every node, or for `accept-data-loss`.
