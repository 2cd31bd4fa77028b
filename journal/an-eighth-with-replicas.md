# An eighth of Harborline, with three replicas

## The question

One machine of 32 cores and 128 GB holds one node's true share. It cannot hold two sets of three, each node with 32 GB of memory and of disk. So it cannot say:

- How long do three replicas of 250 million orders a node take to load, over a network?
- Do segments, slabs, the dictionary, logs and merges fit such a machine?
- What do a real network and a short page cache do to p99 at 300 joins a second, and while a node dies?

Six data nodes of 8 cores answer that, with one node that has no data and one client.
