# Where the time goes

## The questions

They were written down before any machine was borrowed. [The layout by classes](layout-by-classes.md), [prepared programs](prepared-programs.md), [guests](guests.md) and [lasting sets](lasting-sets.md) have run only on one machine, which hides the network, the calls to sixteen sets and the differences between machines.

For an eighth, six data nodes of 8 cores:

1. Does the new layout fit 32 GB of memory and of disk, and are its answers right with three replicas?
2. What does a node spend its cores on at 300 joins a second, and near saturation?
3. Why did writes and idling take 40 cores of [the whole](the-whole.md)?

For the whole, 48 of them, if the eighth goes well:

4. How many joins a second pass with a p99 under 100 ms, and what stops them there?
5. In each phase, how far behind is the last machine, and why?
6. What do a kill, a pause, a zone's loss and a replacement cost now?
