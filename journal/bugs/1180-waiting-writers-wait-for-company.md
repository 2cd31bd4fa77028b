# Writers that wait for each answer also waited for company (1180)

**Who found it.** It was a [known cost of shared entries](../fewer-entries-and-wakes.md), which had not been timed. It was never released.

**How it showed.** Two writers that each wait for a small bulk made a round only once in the patience of 20 to 75 ms, however fast the groups were.

**The cause.** A leader cannot tell such writers from a steady stream of as many bulks. But they send no company while they wait.

**The fix.** The node that takes a bulk can tell. One that comes within 10 ms of that node's last answer to such a bulk has no patience. Half of the patience was tried first, and ended all sharing at 40 bulks a second on a node.

**Test.** `ResendSimulationTest.writersThatEachWait…`.

**Measured** with bulks of ten documents to seven groups on three nodes, in bulks a second. Each is one run of 4 s on a busy machine, so differences of a fifth mean nothing.

| writers | cores | 5ab525a0 | before | after |
| --- | --- | --- | --- | --- |
| two, each at one node | 8 | 171 | **109** | 202 |
| two that go round the nodes | 8 | 208 | **105** | **114** |
| four, each at one node | 8 | 151 | 153 | 175 |
| two, each at one node | 4 | 128 | 124 | 128 |
| four, each at one node | 4 | 148 | 200 | 149 |

On four cores, which were full, sharing had been a gain, and that is gone.

**The cost.** In a steady stream a few bulks come just after an answer by chance, and take their batch along early.

**Left.** A writer that pauses for over 10 ms between bulks still waits, and so do two that go round the nodes.
