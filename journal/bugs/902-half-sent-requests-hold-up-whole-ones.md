# On busy cores, half-sent requests hold up whole ones (902)

Found by CI, where `unfinished_requests_end_node.py` failed for the shapes `refused` and `gzip`. It had passed on quieter cores.

**How it showed.** 7,000 clients each sent an HTTP head and one byte of a body. Eight seconds later, `SELECT 1` on a new connection got no answer for 20 s. The node was alive, and its heap had room.
Beside four busy loops on its two cores, the answer took 67 s.

**Causes.** There were three, found one after another. The times are of `refused` in that set-up, from one run each, on a machine at a load of about 150.

| cause | fix | the answer then took |
| --- | --- | --- |
| Each of those connections waited in the `Lobby` for a thread, in the order of their coming. A busy node starts about 85 a second. | Those whose clients wait for the node come first. | 30 and 40 s |
| The event loops queued for the monitor of `Inboxes` behind 200 new threads, each of which needed a core before the next could go on. They had run for 0.4 s of 17, and 4,000 sockets were unread. | `Inboxes` has no lock. | 13 s |
| Thousands of thread starts took the cores from the loops. | Where a start is slow, those who are still sending get one in 100 ms, by the rule that already paced a queue of writes. | 4.3 s |

A client waits for the node once its request is whole, once it expects `100 Continue`, or once the node has stopped reading. When memory is short the node stops reading at once, so a connection without a thread may still read 1 KB of its body.

**Tests.** Four in `LobbyTest` cover the order and the pace. The monitor has no unit test, and the script shows it only on busy cores.

**Cost.** On a busy node, a request that is refused by its head alone may hear of it later, unless it sends its body. No format or protocol changed.

**Left.** While the inboxes hold over a quarter of their limit, a client that stalls after more than 1 KB of a body counts as waiting.
