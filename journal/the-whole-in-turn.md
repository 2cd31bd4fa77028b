# The whole, two builds in turn

## The questions

They were written down before any machine was borrowed.

For an eighth, six data nodes of 8 cores, which is the least that has a node's real share with three replicas:

1. Which methods take a set's 6.4 ms on a real-size node, and which take the cores of writes and upkeep? The proxy's profile has misled us once.
2. Can nodes go from 5ab525a0 to a later build and back on the same folders, with their saved join indices, and how long does a turn take? The whole must alternate them.

For the whole, 48 of them:

3. Beside 20,000 writes a second, what are p99 and the busy cores at 300 joins a second, also while a node is killed or paused, as ratios to 5ab525a0 on the same machines? And the most joins a second with none refused?
4. Does a cluster of that size upgrade node by node?
5. Do the usual joins go on beside a join by another key, the wide mix, a named cut, an export, a burst of changes and the loss of a zone?
