# A sound leader is replaced where messages queue everywhere (open)

**How it showed.** `SlowNodeTest.norIsAnyWhereMessagesQueueEverywhere` delays 70% of all messages by 80 ms on average, and allows no takeover in five minutes. It failed with two while [gates](../gates.md) were being built.
Any new message shifts a seed's random delays, so we ran 16 seeds. With the old cuts 3 had one or two takeovers, and with gates 2. So it is no fault of cuts, and the test's own seed had been lucky.

**The cause,** by reading: `PeerHealth` compares a few pings of the leader with a few of its fellows, and by chance two followers sometimes agree that the leader lags.

It costs a hand-over of a lead, and no answer. No fix was tried. The test is unchanged, and `expectedToFailNorAtAnySeed` looks for a seed that shows the bug.
