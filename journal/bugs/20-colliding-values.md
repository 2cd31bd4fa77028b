# Values that were chosen to collide stopped writes and queries

Found by the outside check of f5f98ea.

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

**Attacked.** Someone who had not written the fix read every use of `SeededHash`, and found none that is stored or sent: the partitions that it chooses are one node's own files. Joins, groups and
views on two nodes, each with its own secret, gave right answers. But Lucene's own table could be reached: `colliding_keywords_slow_a_flush.py` makes 65,536 colliding keywords of valid UTF-8,
which cost a node 24 CPU-s where others cost 8.

The case of `StoppingTest` for a list of one hash was dropped, and someone else checked that by reading. Its strings no longer collide, nor can a client choose any that do; equal values and NULLs share one slot.
`CollisionsTest.inAnInList` guards what it did, that such a list holds no core. The checkpoint between two probes in `InList` stays, and has no test now.

## Lucene's tables

During a flush Lucene puts ids, keywords and words in tables with that same MurmurHash, and has no way to be given another. No seed helps against values that collide under all of them.

**The fix.** `Crowding` looks at a secret one in 64 of a flush's values. Once about a thousand of one field share a hash, the segment ends there. A segment cannot end inside a document, and there are words that
collide too. So the rest of such a text is left out of the index, the text is listed under a term that is no word, and a search reads it word by word (`WordsField`). Lucene's seed was the time at which the process started, from which
a client could have worked out values that are only neighbours in a table. It was then drawn at random, and later [such neighbours were looked for instead](../two-stores-made-one.md#two-assumptions-about-lucene).

**The tests.** In `LuceneCollisionsTest`, those for ids, keywords and words, for one text full of them, and for the seed failed without the fix. The script says `ok`: 12 CPU-s for either kind of keyword, once, on a busy machine.

**The cost.** A flush hashes each id, keyword and word once more. That was not measured. Colliding values make small segments, which merges then join. Lucene also starts its segments' ids from that seed's last 32 bits.
An earlier build that is given a segment with such a text would not find the words that were left out. Folders of earlier builds are read as before.
