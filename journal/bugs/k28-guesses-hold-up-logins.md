# A stranger's wrong passwords held up first logins

**Found by** a model's review of the known issues (K28).

**Cause.** Over HTTP, all slow checks of passwords stood in one queue.

**Fix.** `LoginQueue` lets one check of each host into that queue, and one for each name into a host's own.

**Test.** `LoginQueueTest`. A login waits for one of 20 guesses. With a single queue the test failed.

**Left.** Guesses at a user's own name from its own host, as behind one proxy, still come before it (`LoginQueueTest.expectedToFail…`): only the slow check tells them apart.
No order of the queue helps, since a guesser can arrive just as the user does. A quick check beside the slow one would serve whoever steals the hashes as well.
The wait is bounded, by the 2,048 connections that strangers may hold.
So does one guess for each other name from that host. [Handshakes](19-strangers-connections.md) still share the users' network threads.
