# Bulks that arrived slowly got 429, with no flood (950)

Found by a model's independent test of the fix of [902](902-half-sent-requests-hold-up-whole-ones.md), which brought it in.

**How it showed.** 800 clients each sent the head of a small bulk, and its body 2 s later. On busy cores about 525 got 429, and on 5ab525a0 none.

**The cause.** Those who are still sending now stay in the `Lobby`. It counted their own time as a wait for a thread, and counted them as the crowd for which late writes are refused.

**The fix.** A wait begins when the client waits for the node, and only such clients are a crowd.

**Tests.** `LobbyTest.theTimeThatClientsTakeToSendIsNoWaitAndMakesNoCrowd` failed without the fix. With it, `slow_senders_get_429.py` had all 2,400 bulks taken.
902's own test had relied on one thread serving all its slow senders in turn, and now starts one for each.
