# Large documents through a slow node robbed each other of their kept room, and got 503 (874)

Found by a model's independent test.

**How it showed.** A follower had a round trip of 2.4 s, and somebody counted twice a second. Of five different documents of 9 MB through it, three got 503 after 20 s. Nobody else wrote.

**The cause.** A wide document that is sent back is sure of its turn for 500 ms. The next one then dropped it whole. Its confirmation got `NOT_KEPT`, its place in the line lapsed while it was sent again, and that copy dropped another.

**The fix.** It gives up only its turn. Its bytes stay, as a cache that anyone who lacks room may take. When its confirmation comes, it waits for a turn again and takes its place.

**Not chosen.** To keep the turn for the 4 s of its place would have let one slow node [hold up all others' wide documents](751-slow-node-fills-the-leaders-room.md).

**Tests.** `WaitingWriteTest.aWideWriteThatHasGivenUpItsTurn…` and `…OfASenderThatProvesSlow…` failed before, as did `large_documents_rob_each_other.py`.

**Cost.** The bytes of a wide document that nobody confirms stay for 10 s, as those of any write do, unless their room is needed. They used to go with its turn, after 2 s, which cost every far sender a second copy. With that left in, two of the five still failed on busy cores.
