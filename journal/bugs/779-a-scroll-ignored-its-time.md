# A scroll gave 30 s where five minutes were asked

**Found by** a model that read OpenSearch's sources beside ours. The Python client asks for five minutes, so a consumer that took 40 s over a page got 409.

**Cause.** The time was parsed and dropped, since no node kept anything of a scroll.

**Fix.** The node that serves a page counts its cut as read at each step of `RecentCuts`, until the time is up. That is the path by which any old cut is leased, so every node can serve the next page.
A last page, or a `DELETE`, ends that on its node. A node has one entry for a cut, so if several scrolls share one, only time ends it.

**Tests.** `RecentCutsTest.itIsKeptForAsLongAsWasAskedAndThenGoes` and `ContinuationTest.aScrollLastsForAsLongAsItAsks`.

**Cost.** A scroll that is given up, or that ends on another node, keeps superseded rows for its time, as an idle transaction does.

**Left.** Ten minutes in all are still the most, and 30 s if the node of the last page dies. The end is 409 where OpenSearch has 404, as is promised. An id in a URL is bound by the 4,096 bytes of a request's first line, and an old id gives its page again. The manual says all four.
