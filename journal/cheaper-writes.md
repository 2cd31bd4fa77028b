# Cheaper writes

## The problem

20,000 writes a second took 4.2 cores on three nodes with three replicas, which is 70 CPU-µs for each write on each replica. The roofline is about 3.4.
The aim was 1.7 cores, and 45,000 documents loaded a second a core. **Both were missed.**

| one run each, side by side on a quiet machine, seven cores a cluster, trained | 2b570f3 | 886b2548 | 4ed96dbc |
| --- | ---: | ---: | ---: |
| `standard` at 20,000 writes a second, cores, over 150 and 180 s | | 4.16 | 2.73 |
| the least and most in any ten seconds | | 3.2, 6.0 | 1.8, 4.3 |
| bulks, p99 in ms | | 134 | 85 |
| loading `standard`, s; CPU-s | 61; 426 | 82; 565 | 61; 419 |
| loading one shard of 8.3 million orders into one node, documents a second a core | | 30,300 | 40,600 |

The last column also has the smaller segments and [rarer checkpoints](checkpoints.md), which are most of the gain. No query checked these runs.
A wiped replica of that one shard was green 10.2 s after its node's start, on four busy cores, where it had taken 35: 4 s for the JVM, 4 to send 293 MB, and 1.5 to install.

## Each change

The figures are from profiles of one of three nodes that shared four busy cores, so they are high. Each is one run.

**Templates.** Sources of one index mostly differ only in their scalars. `Templates` keeps what lies between those in a trie, and compares it in place of parsing it.
Plain strings, numbers and ISO times are read from their bytes, any other scalar by Jackson alone, and anything that does not fit by the full parser.
Replicas learn different templates, so a template may only ever give what the parser would. `TemplatesTest` holds the two against each other, and with assertions on, so does every write.
1.8 million sources passed, and the test failed when we let a field take two places. Parsing fell from 2.2 CPU-µs a document to 0.4.
A source with a mapped array makes no template.

**Pages.** A memtable was an array of documents, each with an array of bytes and a link in a chain of changes. It is now pages of bytes, and a text is a place in its
source. By the layout an order takes about 330 bytes in place of 450, and a wide text half. The collector's threads fell from 6.8 CPU-µs a loaded document to 4.1.

We first charged a memtable for what it had allocated. Its table of ids doubles, so the charge jumped over the range in which writers are paced. It now grows by each row.

We did not keep shapes in place of sources. That would halve a memtable again, but cutting them on the applying thread would cost more than it saves for rows that die young, and make each `GET` dearer.

**The log.** The commit mark's file stays open. A sync no longer lists the folder: Ratis makes a new stream for each file, so the folder is synced when the stream has changed.
It still looks whether the folder is there, since a removed one must fail the sync. A configuration's voters are worked out once. Together those were 2 to 3% of a node.

**Fewer groups.** A bulk needs an entry in each group. A group may now have 200 shards, which on three nodes gives `standard` 9 groups in place of 11.
An index with at most 32 shards for each set gets two groups a set, which on six nodes gives 14 in place of 18. Neither was timed by itself.
By [an earlier run](what-the-fixes-cost.md), the second should save half a core of eleven.

| rejected | why |
| --- | --- |
| one group a set | It saves twice as much, but groups never split, so such an index could never use another node. |
| by the shards of the other indices | It would depend on the order in which they are created. |
| two a set whatever the number of nodes | A set of four was then underloaded, and balancing scattered 40 indices from 36 sets over 116. |
| entries at least 40 ms apart | By arithmetic it saves a tenth of the CPU, and adds 13 ms to each bulk. |

**Shards open side by side,** up to eight of a group. Creating `standard` took 5.7 s to green in place of 9.0.

## Why loading had become slower

886b2548 took 139 CPU-s more than 2b570f3. By threads, 41 were the collector's, which 2b570f3 had given a larger young generation, 18 were applying and the log, and 13 were
building columns before any query had asked. Some 50 were in threads that had ended, which are mostly the checkpoints'. So there was no single cause, and we did not isolate any of these.

## What is left

The profile is flat. At 10,000 writes a second: entries, their syncs and messages 35%, applying 17%, flushes and merges 15%, the compiler 10%, cuts and health 8%, the collector 5%.
An entry brings each of 160 shards about one write, so applying is a chain of cache misses, and finding the id is a third of it.
An entry still wakes a dozen threads, most of them Ratis's. The ten seconds without a flush took 1.8 cores, so the aim needs a Raft core without threads, and not more trimming.

## Measured again

Three untrained nodes on 18 cores took **2.38, 2.18 and 2.32 cores** at cf0c4b70, against 2.55, 2.30 and 2.40 at 10d010e9, in turns. That difference is within the noise, and the aim is still missed.
Each run timed 50 s, from 20 s after the load, so it has few tombstones and less than a cycle of merges. No query checked it. The middle 30 s took 1.6 to 1.9 cores, and the first and last ten 2.7 to 3.4.
So even free flushes and merges would only just meet the aim. [Loading meets its own](quicker-loading.md#less-work-in-a-flush).

On saturated cores a node spent 19% on flushes and commits, 13% on merges, 16% on applying, 15% on the compiler, 13% on the collector and 18% on Raft and its messages. No method had over 2.5%.
These were tried on the store alone, once each, and dropped. Each is a change of a few lines.

| | gain | why not |
| --- | --- | --- |
| flush the largest memtables first, from a fill of 0.45 for twice the average | 9% fewer flushes in a model of 500 shards | That is about 1% of a node. We had expected a third, but the present rule staggers shards by itself. |
| rewrite a small segment alone only if that frees a tenth of its shard | 106 rewrites against 114, and no time | Young segments are merged before their garbage is due. |
| merge six segments at the least, not four | merges take 8.4 CPU-µs a write, against 11.9 | A shard has 4.0 segments, not 3.1, which every scan without a projection pays for. Queries were not timed. It is the first thing to try where only writes matter. |

## After 09c368c4

Two small changes, from profiles on three busy cores. Neither brings an aim within reach.

| change | gain by itself |
| --- | --- |
| A column's sample of texts grows threefold, where Lucene's buffers grow by an eighth | A sample of 180 kB took 2.04 MB, and takes under 0.54 (`TextSampleTest`). Samples had been 15% of a node's garbage under steady writes. The node's total was not measured again |
| The names in a bulk's reply are encoded once | Writing the items fell from 4.1 to 3.1% of a loading node, in one profile each |

**Where a load goes,** for one node with `slice`'s four shards, from its first to its fifth million: flushes 31%, HTTP 19%, the compiler 15%, applying 10% and the collector 6%. No method has over 3.3%.
The two builds loaded 41,300 and 43,400 documents a CPU-second there, once each, which is within the noise.

**Not built,** with the shares that they could save:

| | share | |
| --- | --- | --- |
| Use a column's vocabulary again for the next segment | 2% of steady writes | Less than a study had expected, since the samples' garbage was the larger part |
| Split and hash each word once, for both its postings and its code | up to 4% of a load | The two need one table of words |
| Ask one follower for its term before an entry, and not both | under 2% of steady writes, by estimate | The check cannot ride on an earlier append, since it must be sent after the write came |
