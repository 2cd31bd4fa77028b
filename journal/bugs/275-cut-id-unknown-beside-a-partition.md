# A search by a young cut's id got 409 on a sound node (open)

Found by a model's independent check of the promises, [seed 18031](../promise-runs.md#the-checks-after-fd08bf64).

**How it showed.** Twice, while the assembler was cut off, a later page of a search got "names cut …, which is not kept", under 4 s after the search began. The manual promises 30 s on any node.

**The cause** was not traced. A guess is that the assembler answered the first page at a cut that no other node had received. We do not know whether fd08bf64 does the same. No fix was tried, and it has no test of its own.
