# A search by a young cut's id got 409 on a sound node

Found by a model's independent check of the promises, [seed 18031](../promise-runs.md#the-checks-after-fd08bf64).

**How it showed.** Twice, while the assembler was cut off, a later page of a search got "names cut …, which is not kept", under 4 s after the search began. The manual promises 30 s on any node.

**The cause.** The first guess was right. In a later run (seed 60101) cut 703 appeared only in the cut-off assembler's answers, and the others went from 702 to 704. When the partition healed, it answered a waiting query at 703.
A node that lacks a cut asked only neighbours that were listed as up, and the old assembler was not yet.

**The fix.** If those have no such cut, and the id lies among the ones that the node remembers, it asks the metadata's voters and the neighbours that are down. Every assembler is a voter, and in a large cluster need be no neighbour.
They are asked last. Asking them at once would make every cut that is merely on its way wait 2 s for a silent node.

**The test.** `RecentCutsTest.aCutThatOnlyAnAssemblerHas…`, which failed without the fix.

**What is left.** If the only node that has a cut answers at it and then dies, the id is refused with 409. That takes two faults in a row, and gives no wrong answer.
