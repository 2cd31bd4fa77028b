# A rehearsal on 256 one-core machines

## The question

It was written down before the machines were borrowed. [The simulation](thousand-simulated.md) says that 1,000 one-core machines carry the full load, and 255 a quarter of it.
It lacks discovery, the compiler, rebuilds, the join index and the real cost of our code, and its prices are of an older build. One machine of 32 cores cannot show those for hundreds of nodes, nor the tunnel that takes most of a call's cost.

1. Do 256 real machines form a cluster, open 552 groups, and bear the faults at a quarter of the load, as simulated?
2. Does a cold node carry the load that it would have among 1,000, in each role? That needs only a fifth of the orders, two groups to a set, under all the joins and a fifth of the writes.
3. Beyond 256 machines, this network opens a path only when it is used, and closes it after half a minute. Do the timeouts bear that? 256 servers and a client are the fewest that show it.
