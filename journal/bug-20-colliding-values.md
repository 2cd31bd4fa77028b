# Values that were chosen to collide stopped writes and queries

**How it showed.** `colliding_keywords_stop_writes.py`. 20 MB of keywords with one `String.hashCode` stopped an index's writes for 80 s.

**The cause.** A keyword's dictionary hashed with no seed, so adding such values took time quadratic in their number, inside a flush. Other
tables had the same flaw:

- postings and a projection's keys, for numbers, whose hashes could be run backwards;
- the table of joins, `GROUP BY` and `DISTINCT`, its partitions on disk, and `IN` lists;
- a memtable's ids. Their MurmurHash had a seed, but some inputs collide in it under every seed;
- the maps of rows and of composite keys in views. `HashMap` bears collisions only among keys that it can order.

**The fix.** The tables use `SeededHash`, whose secret each process draws for itself. Views keep their maps, with keys that can be ordered
(`Tuple`). Three hashes stay as they were. Routing of ids is stored. Bloom filters travel between nodes, and a collision there costs one false
positive. `TextCodec` never probes. Unit tests fix the secret, so that they repeat.

**The tests.** `DictionaryTest`, `PostingsTest`, `IdTableTest`, `CollisionsTest` and `TupleTest` each put in from 130,000 to a million colliding
values. That takes a second or two. Without the fix each ran into its limit of a minute. The projection's keys have no test of their own.
The script says `ok`.

**The cost.** A text key is hashed each time that it is looked up, where a string used to remember its hash code. That was not measured. No
format or protocol changed.

**What is left.** Lucene's own table of ids and keywords, during a flush, uses that same MurmurHash. On its own, outside a node, 32,768 colliding byte strings took it 5 s, against
15 ms for others. One memtable bounds the time, but other flushes may wait
for it. A fix could end a segment early once many of its values share a hash.

**Attacked.** Someone who had not written the fix read every use of `SeededHash`, and found none that is stored or sent: the partitions that it chooses are one node's own files. Joins, groups and
views on two nodes, each with its own secret, gave right answers. But Lucene's table can be reached after all: `colliding_keywords_slow_a_flush.py` makes 65,536 colliding keywords of valid UTF-8,
which cost a node 24 CPU-s where others cost 8. It is expected to fail.

The case of `StoppingTest` for a list of one hash was dropped, and someone else checked that by reading. Its strings no longer collide, nor can a client choose any that do; equal values and NULLs share one slot.
`CollisionsTest.inAnInList` guards what it did, that such a list holds no core. The checkpoint between two probes in `InList` stays, and has no test now.
