# A flood of reads of a middling document ended its leader

**How it showed.** The check of [the notices of a loss](loss-notices.md) found it (`repro/fixed/narrow_reads_end_node.py`). 3,000 `GET`s of a document of 250 KB waited for a paused leader, and another node died as it woke.
With a heap of 400 MB the leader ran out of memory in four runs of seven. bcb5404 did in one of five, so the hole is older, and the new wait after a stall made it wider.

**Cause.** A document of up to 256 KB was charged to nothing while its reply waited. A wider one was let go before the last two waits, for the node's name and for notices.

**Fix.** Every document over 4 KB is charged to the leader's `writes` until those waits are over. Together they may take a quarter of it. Unlike wide ones, they do not give way to writes that fill less than all of it.

**Tests.** `DataServiceTest.documentsThatWaitToBeSent…` failed with the old threshold. The script said `ok` in three runs of three, with 18 answers of 429 in one.

**Cost.** A `GET` of a document over 4 KB can get 429 from a leader that is overloaded. No format or protocol changed.

**Attacked.** The script passed three more times. On three nodes of 400 MB, up to 256 clients read documents of 5 to 250 KB, and none of some 29,000 `GET`s was refused. Nor were 485 beside a flood of writes.
Bursts of up to 2,500 met paused followers, a paused sender, clients that left and a deletion of the index. Some got 429, but no node ended, and `writes` was back at 0 each time.
But **the node that is asked charged nothing for such a document.** Clients that sent eight `GET`s each and read nothing ended a lone node in three runs of three: 1,500 to 2,400 of them at 400 MB, and 4,200 at 1 GB. They ended bcb5404 too. With a document of 300 KB the node lived.

**That is fixed too** (`repro/fixed/unread_middling_documents_end_node.py`). A document over 4 KB is now charged to `http_requests` when it comes, and a wide one for its whole size. The end of `WideReadTest` failed before. Such a `GET` can get 429 where requests fill their memory.

**Attacked again.** Both scripts passed. On three nodes of 400 MB, up to 600 clients sent some 14,600 `GET`s of documents of 100 bytes to 2 MB: beside writes that changed a document's size, floods of bulks, clients that reset their connections and a paused leader.
The node that was asked refused none, and the leader 232. Beside 60 clients with bulks of 4 MB the node that was asked refused 2 of 87, and beside 1,800 that read nothing 3 of 194, and one write of 80.
As 3,000 such clients finished arriving at a lone node, it refused another's `GET`s of 250 KB, and from a second later served all 96. In the script's own run one was still refused after 3 s.
No node ended. In the two runs that measured them, `http_requests` and `writes` were back at 0 once the clients had gone.
