# A few dozen `GET /_mapping` at once ended a node (1040, 1041)

**Found by** a model's independent test of small heaps, with `reads_of_all_mappings_end_node.py`.

**How it showed.** On a node of 1 GB with 100 indices of 1,000 fields, 60 clients each asked for all mappings. The node ran out of heap. So did one of 512 MB, when 420 clients left a page of `_tombstones` unread (`unread_tombstones_end_node.py`).

**The cause.** Each request built one tree of every mapping, and kept it until its client had read the last byte. Nothing charged it. The other listings, such as `_cat/shards` and `_aliases`, were built in the same way.

**The fix.** Mappings, settings and aliases of indices are written one index at a time. Any other reply to a `GET` that was built whole is charged before it is sent, if it takes over 1 MB. So it can be refused, and its slow reader gives way to others. A page of tombstones is charged before it is fetched.

**Tests.** The scripts, and `HttpProtocolTest.aLargeListingIsChargedAndASmallOneIsNeverRefused`.

**Cost.** A walk over each reply's tree. A large listing can get 429 while requests fill their memory.
