# Strangers stalled cuts, and could hold every connection

Found by the outside check of f5f98ea.

**How it showed.** `repro/fixed/stranger_stalls_transport_port.py`: thousands of unfinished TLS handshakes on the transport's port made cuts
5 to 16 s old. A stranger could also hold all 8,192 places of a client port, and under a limit of 4,096 open files idle connections made
replicas fail.

**Cause.** The transport took any number of connections, on the thread of its control messages. Client ports counted strangers and users
alike, up to a number that ignored the limit on files.

**Fix.**

- Each of the three ports has its `Strangers`: the connections that have not yet logged in, or said hello. Their number follows the heap
  and the limit on files. When it is full the oldest from the host that has the most is closed, since turning newcomers away would let a
  flood keep peers and users out. A stranger is also closed after 60 s, or if it does not read what it is sent.
- The transport accepts and shakes hands on a thread of its own.
- A client takes one of a port's 8,192 places only when it has logged in, and both ports together take at most half of the files (`Door`).

**Tests.** `NettyTransportTest.connectionsThatNeverSayHelloPushOutOnlyEachOther`, `DoorTest.strangersPushOutOnlyEachOther` and
`DoorTest.clientsOfAllPortsLeaveHalfOfTheFiles` each fail with their bound taken out. In the script, the cut is now at most 0.4 s old and the
node has some 1,130 files open. Under a limit of 4,096 files and with 3,000 idle connections tried on each port, a node had 2,395 open, and
still made an index and took a write. No test has strangers of two hosts, or one that does not read.

**Cost.** One thread. Under a limit of fewer than 32,768 files, the two ports together take fewer than 16,384 clients. If more clients than
`Strangers.MOST` (512 on 256 MB, 2,048 from 1 GB, or a sixteenth of the files) are logging in at one moment, the oldest are closed and must
connect again. A port without security no longer has the 60 s limit on a SQL greeting as a whole, only on each pause in it.

**Left.** Handshakes on the client ports share the users' network threads, so a flood of them can slow clients, though not Raft or cuts.
A flood from a client's own address can push out its login.

**Attacked.** Someone who had not written the fix had 900 SQL clients, and then 900 HTTP clients, log in at once to a node with 1 GB and 20,000 files. All were served. Then 3,000 idle connections
came from one address: 1,800 of them were closed, and none of 50 older ones from another. With 4,096 files a port keeps only 256 strangers, and no such burst was tried there.
