# A thousand one-core machines

## The question

It was written down before the machines were borrowed. [The rehearsal on 256](256-nodes.md#still-unknown-for-1000) and [the simulation](thousand-simulated.md) leave three things that only the whole number can show:

1. Do 999 nodes form a cluster and open 552 groups within three minutes, when the metadata's leader has one core?
2. Do three levels of relays carry 300 joins and 20,000 writes a second from cold, and at what p99?
3. What do a kill, a pause, the assembler's death, the loss of ten nodes and their return cost at that load?
