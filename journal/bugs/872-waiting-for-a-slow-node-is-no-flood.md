# One shared document got a sound node's bulks refused (872)

**Who found it.** A model's independent test of the fix of [753](753-slow-writes-starve.md), which had brought it in for round trips of 0.95 to 1.9 s.

**How it showed.** A node with a round trip of 1.5 s wrote one document five times a second. Of a sound node's bulks that had it too, 40 to 46% got 429.

**The cause.** Each waited 1.4 s in the line of tickets, which `WriteWindow` took for a queue. Refusing did not shorten it.

**The fix.** A reply says for how long its write was held, if that was over 300 ms and four of its own round trips. In a flood all senders are slow, so that is rare there. The window allows twice the recent mean on top. The field is skippable.

| the window | refused of 300, from 5 s after the fault |
| --- | --- |
| as it was | 139 and 119 |
| allows the hold, but still fades in 0.7 s | 152, probably since it took bulks in bursts |
| fades over 0.7 s and the hold | 121 and 52. A trace showed it growing back, slowly |
| and allows the hold once more | 0, in one run |

**Tests.** `TicketSimulationTest.waitingForASlowNodeIsNoFlood`, which failed before, and `one_shared_document_gets_bulks_refused.py`.

**The cost.** Bulks may still be refused in the first seconds, before any reply has told of the hold. In a real flood beside such a node, a bulk waits for up to one more hold. Floods of writes were not timed again.
