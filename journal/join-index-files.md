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
