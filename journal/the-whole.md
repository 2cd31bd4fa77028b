# The whole of Harborline, with three replicas

## The question

It was written down before the machines were borrowed. [An eighth](an-eighth-with-replicas.md) gave each node its true share, but a join there asked two sets of replicas, and `buyer` returned an eighth of its rows. Three replicas of 4 billion orders need 48 such nodes.

1. What is p99 at 300 joins and 20,000 writes a second when each join waits for the slowest of sixteen sets, while the suppliers are renumbered?
2. What does the loss of a node cost, killed or silent?
3. How many joins a second can they bear, and how long do a restart and a rebuild take under load?
