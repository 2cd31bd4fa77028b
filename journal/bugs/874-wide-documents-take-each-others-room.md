# Large documents through a slow node rob each other of their kept room, and get 503 (874, open)

Found by a model's independent test. This is its report.

**Promise.** B5, W12, W13, and 753's entry: up to 3.9 s a sender gets in unless a faster node writes its documents.

**What happens.** A follower has a round trip of 2.4 s, and somebody counts twice a second. Of five different documents of 9 MB through it, three get 503 after 20 s. Nobody else writes.

**Cause** (read, not proved). For a far sender `TicketLine.reserve` holds the place for 4 s, but returns 100 ms, so `KeptWrites.keep` makes a wide document sure of its turn for only 500 ms. The same node's next one drops it, its confirmation gets `NOT_KEPT`, and the copy that it sends again drops another. Each costs two more round trips.

**Runs** (`large_documents_rob_each_other.py`). 3 of 5 failed, and 2 of 4 in a probe. With a round trip of 1.5 s, four were saved in 7 to 13 s. Control (0.9 MB): all five in 7.5 s.

**5ab525a0:** not run with this script. By 753 every such write starved there, so this is a rest of 753, and no regression.
