# Joins by numbers, in the engine

## The problem

At Harborline's real size a `spend` has a million keys. The engine passed over them 28 times: on the origins, the coordinator, each relay and each worker. On 80 machines that
made 78 joins a second at 3.8 CPU-s each. Shards can number their keys, and workers can lay rows out by those numbers. This entry is about how a query uses that, so that no node
but the origin does anything for each key. 886b2548 has the design that it replaced.

## The choices

**The scan is the join.** A number could have been only a filter, with a hash join after it. But that join needs the key of every chosen row, and that is the cost to be rid of. So the scan
gives a row once for each chosen number that spells its key, with that number's tag where the key was. Repeated keys are then the worker's business, which alone knows what numbers spell.

**The table is an ordinary one, keyed by tag.** The first sketch had a new kind of table and a join operator of its own. But rows that agree in all their other columns share a tag,
so the table of a `spend` has some hundred rows, and the usual operators serve. The table's own filters and joins run on those few rows too. The whole is a rewrite of the plan
(`TagRewrite`), which carries an integer through the steps as `LateKey` did already, and fetches the key only if a step reads it. A tag is a place instead where the join must know which rows matched.

**A cursor is a place in the request's sets.** Positions in a slab differ between replicas and epochs. Sequence numbers agree, but a slab cannot give rows in their order. A range of places is
all or nothing, and its length adapts to the page. One key that overflows a page is read in order of sequence number from the shards' parts.

**An export fetches its keys at once, though it seldom needs them.** It cannot start over, and its reader may pause for longer than an epoch is kept. Asking for spellings only on a decline would
save about 25 bytes a key, and could fail such a query.

**A key's bound counts all its numbers.** For the first groups by a sum, a key that two chosen rows share counts twice. Each worker multiplies a place's sum by the places with its key, so each of them
carries the bound of the whole. Making every shared key a candidate, as the join by text does, would fetch some 14,000 rows for the largest category.

**What stays with text.** A scan that gives a row for each member is ruinous where the smaller side repeats its key thousands of times, since a hash join can aggregate or search first. So the sampled key must be nearly unique.
Full joins, computed and composite keys, and outer or anti joins that keep the larger side with no other table to drive them also go by their keys.

## The limits that left cores idle

- A node ran two tasks of divided joins at a time, and a coordinator divided two joins at a time. Both limits apply only while half of the memory for queries is in use.
- One task that spread over all cores made heavy work wait for a slice, which narrowed the long window on a node that was half idle. That wait counts only once no core has run dry for 40 ms.
- Each form of keys pays for its bytes times the workers, so `latest` does not broadcast a Bloom filter of megabytes. Its sifted try goes by numbers.

## Wrong answers that a review found

Thousands of random joins against DuckDB, under writes and faults, found none of these. Each needs a million keys or a narrow race, and was found by reading.

- **The top groups lost their leader.** A worker's last partial aggregation stops grouping after 65,536 groups that are nearly all of one row and lie far apart. A morsel's sums were opened as such a step, so a later
  key came as many small groups and got no bound. With 1.3 million suppliers, a key of 3,000 orders of 1 lost to one order of 1,019. `LargestGroupsOperator` opens its sums itself.
- **A located scan could miss rows** in three ways. The keys' ids were looked up before the extents were taken, so a number learnt in between lay in the extent and not in the set. An epoch that became ready
  between two calls of a fetch lost its newer numbers. And nobody compared the extent's digest, so numbers from before a loss of writes were trusted. The origin confirms the extent first. A replica that lags behind
  the one that the join index learnt from cannot, and declines. How often that costs a second request has not been measured.
