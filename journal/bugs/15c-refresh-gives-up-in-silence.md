# `refresh=wait_for` gave up in silence

Found by the outside check of f5f98ea.

**How it showed.** It was found by reading, and staged on two nodes, of which one was killed. A write that waited for a refresh got its usual reply
after 5 s, though no cut held it.

**Cause.** Writes ignored the result of the wait. Only `_refresh` reported it.

**Fix.** The reply to such a write or bulk has `"refresh_timed_out": true`. The status stays 2xx, since the write is saved, and an error would have clients send it again.

**Test.** `RefreshTimeoutTest` failed before the fix.

**Cost.** One more field, in those replies only.

**Attacked.** Someone else read it for siblings and new failures, and found none.
