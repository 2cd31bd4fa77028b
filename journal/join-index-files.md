# Saving join indices

**The problem.** A node that restarts has no join index. At the real size, learning 80 million numbers and building the slabs took 72 s on five cores, before
the network and reading any segment, and each join costs seconds of CPU meanwhile.

## What is saved

Runs never change, and dictionaries and numberings only grow. So each is written once, in pieces, and a save writes only what is new, and a list of it all.
The first save of one node's share took 18 to 22 s, and reading it back 7 to 8 s on five cores, from the page cache. That can overlap with the opening of the shards.

| option | verdict |
| --- | --- |
| Map the files | No. A mapping has no huge pages, on which a miss costs a third to a half as much, and nothing would check a page that the system dropped and read again. Checking the sums reads every byte anyway, and copying was 8% of the reading's CPU. The dictionary's table was 58% |
| Save which rows have ended, and follow the shards' history | No. That history lasts ten seconds. A restart instead lists each shard's live sequence numbers, ends the rows that are not among them, and adds those above the save. So a save may be of any age |
| Save bit planes and stored homes | Not yet. They take 42 CPU-s to derive, which is 5 s on eight cores, and 1.5 GB to save |
| Save the rows of a small index | Only at a clean stop. `standard` turns over in minutes, so its rows are sooner copied from the shards. Its numbers, and what joins have asked for, are always saved |
| Copy a twin's files to a new replica | Not built. About 7 GB at 100 MB/s is 70 s of a serving twin's link, against a build of a few minutes on a node that is still idle. It would also need proof that both have the same writes |

## Files must never be believed for other writes

After a loss of writes, the same sequence numbers are given to others. Three ways to tell were weighed.

- **Compare a few rows with the shard.** A user who loads the same documents again, with some corrected, would pass that.
- **Name the index's epoch.** A node may open its shards under old metadata, or hold a replica that is ahead of its epoch.
- **Leave a mark in the shard's folder,** once the shard has committed all that was saved. Whatever has the mark descends from that commit. An old disk and a copy from another replica
  both lack it, and then only that shard's rows are copied again. This one was chosen. It costs a commit of each shard for each save, every ten minutes.

Small files are not synced. A damaged or missing one fails its sum, and costs a build.

Catching up has been tested for its answers, but timed only on small shards.

## The thresholds at 10d010e9

A node builds a join index at the first join that could use one, and keeps it, and each of its columns, for a day after their last use.
From 8 million rows on a node, the other replicas of its shards build theirs too. From 48 million, a join that no replica can serve waits for an index that is on its way, for up to ten minutes.
`GET /_cat/projections?v` shows each one of the node that is asked: its state, the columns that it has and lacks, its bytes, and any problem.

| what | takes |
| --- | --- |
| each row of the node's shards | about 4 bytes of `projections`, the bits that each column needs, up to a byte for each column that is filtered, and 4 bytes for each further join |
| each key of the whole smaller index | about 28 bytes of `columns`, and the length of its text |
| sorting one slab | 20 bytes of `columns` for each of the node's rows that join one shard of the smaller index, and at most a quarter of `columns`. Give that index enough shards |
| `joins/` in the data folder | about as much as the first two, and up to twice that during a save. A large one leaves 2 GB free, and is deleted once under 1.25 GB are. It may be deleted while the node is stopped |

Where room is short, a join index takes it from other projections, from cached columns and from what has been idle for ten minutes. A column that still does not fit is left out, as is text
of over 128 bytes a row, and joins that read it go by their keys. So does a join at a cut that is over half a minute old, unless that cut has been read all along.
A projection whose unmerged writes outgrow a quarter of `columns` is given up, and built again. All but the large join indices share a third of it with their keys, beyond which the idlest are dropped for a minute.
Each refusal of a join index, or of one of its columns, for lack of room to build it is a warning in the log.

Join indices are saved once they are built, and every ten minutes. With fewer than 8 million rows on the node, the rows themselves are saved only at a clean stop. A node that starts reads
the files while its shards open, and catches up from those. It builds again whatever is damaged or missing, and the rows of any shard whose folder has been replaced.
Until a large index and its cached columns are back, scans go to other replicas. A join that has none waits.
