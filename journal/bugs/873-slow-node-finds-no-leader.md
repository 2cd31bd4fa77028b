# A node with a round trip of over 2 s never found a group's leader (873)

Found by a model's independent test.

**How it showed.** One follower had a round trip of 2.4 s, and had not written to the index before. A lone small write through it got 503 "it has no leader" after 20 s, while the leader was sound.

**The cause.** `LeaderCache` dropped any answer to its poll that came after 2 s.

**The fix.** It takes answers for 10 s. A node that is further away has no time left to send the write within its 20 s. Polls are sent as often as before, since none waits for the last.

**Tests.** `LeaderCacheTest.aNodeThatIsSecondsAway…` failed before, as did `slow_node_never_finds_a_leader.py`.

**Cost.** Up to 25 polls of a group may be open to a paused replica, where there were 5.
