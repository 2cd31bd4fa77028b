# A client that read steadily lost its reply

Found by the developers, in their own tests and reviews.

**How it showed.** The memory fuzzer of the [refused work](../refused-work.md) once lost the reply to a bulk whose writes had been applied.

**Cause.** A client counted as slow once its request had waited a second for it in all, which a long reply can however fast it is read. A slow client is dropped when another needs its memory.

**Fix.** Each megabyte of a reply takes a second off that time.

**Test.** `HttpProtocolTest.aClientThatReadsSteadilyKeepsItsReplyHoweverLong`, on a clock that the test moves, failed with that turned off.

**Cost.** A client that reads a megabyte a second keeps its memory to the end, and others may get 429 meanwhile.

**Attacked.** Someone who had not written the fix read a document of 15 MB from a real node, while uploads pressed for its memory. At 2.5 MB a second it arrived. At 1.1 MB a second the connection was dropped after 5 MB.
A socket takes its bytes in bursts, so a single wait can pass a second, and nothing could be earned in advance. Now one second can. `HttpProtocolTest.aClientThatHasReadMuch…` failed without that, and the slower reader now gets it all.
The cost: a client that stops reading gives way after two seconds, not one. With send buffers well over Linux's usual 4 MB, the bursts would again be too long for a reader at that rate.

A second attack turned the credit against others. A query with an endless answer, padded until it was charged all of `http_requests`, and read steadily, got a bulk beside it refused with 429. A query's
request is now [charged to its session](plans-larger-than-statements.md) from when it has been parsed. Other replies are as long as their requests or one document, and so end.
