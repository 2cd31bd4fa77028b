# A client with no password ended a secured node

Found by the outside check of f5f98ea.

**How it showed.** `repro/guards/stranger_ends_secured_node.py`: 100 connections pipelined requests with a wrong password and 2,600 short
headers each, and the node ran out of heap.

**Cause.** A request that waited for its connection's thread was weighed as 512 bytes, though its parsed headers took 300 KB. Each
inbox had a bound, and nothing bounded them together, nor the headers of a request that was still arriving.

**Fix.**

- A request may have 200 headers, and as many trailers (`FewHeaders`). One with more gets 400.
- `Inboxes` weighs a request with its headers, and keeps a total: a sixteenth of the heap for connections that have not logged in, and a
  quarter, mostly of native buffers, for those that have. Above a quarter of its total, connections stop reading ahead. Above all of it,
  the fullest is dropped. The totals are apart, so a stranger cannot have a user dropped.
- A password that waits for its turn to be hashed is skipped once its connection has closed. No test shows this part.
- The number of strangers is bounded too: see [bug 19](19-strangers-connections.md).

**Tests.** `DoorTest.requestsThatWaitAreWeighedWithTheirHeadersAndBoundedInTotal` fails when headers are not weighed, and
`HttpProtocolTest.headersAndTrailersAreLimitedInNumber` without the limit. The script passes, also with 3,000 connections on 256 MB.
Its requests are now refused for their headers, so we also ran it with 190 headers and 1,500 connections on 256 MB, and the node stayed up.

**Cost.** The limit of 200 headers, and a short shared lock for each message that is read, which we did not measure.

**Left.** Inboxes are bounded beside the memory pool, and not in it.

**Attacked.** Someone who had not written the fix had 900 clients of a node with 1 GB connect at once, each with its first login and a write of 300 KB. All got 201, so the
bound on strangers' inboxes turned none away. No new flood was tried.
