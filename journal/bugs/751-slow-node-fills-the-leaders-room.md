# One slow node got the other nodes' writes refused (751)

**Who found it.** A model's independent test of the index service, at 5ab525a0.

**How it showed.** With a round trip of 1.1 s and a `_count` twice a second, no bulk through the slow node was saved. After 12 to 19 s about half of a sound node's bulks got 429, and none was saved for up to 20 s.
One document of 9 MB through the slow node likewise kept out all other large documents, of any index.

**The cause.** The slow node's requests [starved](753-slow-writes-starve.md), and the leader kept each with its room until its deadline: in the pool of writes, and in the only turn for wide documents.

**The fix.** Kept writes are sure of their room only while their place is held against other writes. After that `WriteGate` drops them before it refuses a write or a read, and a wide one gives up its turn as soon as another waits. Their senders get `NOT_KEPT`, and send them again.
Senders whose places are held for over 0.5 s are together sure of a quarter of the pool. Since a kept write now costs nobody, it stays for 10 s and not 2, which spares a very slow sender a round trip.

**Tests.** Four cases of `WaitingWriteTest` failed before. `slow_node_gets_other_nodes_bulks_refused.py` saves 80 of 80 bulks through the sound node, and `slow_node_holds_up_all_large_documents.py` takes 0.8 s.

**The cost.** A write that loses its room is sent twice. A slow sender's wide document can hold the turn for 2.5 s.
