# Replicas read earlier dates each by its own JDK

**Found by** reading. It is what [K18](k18-zone-rules-differ.md) left.

**Cause.** Below wire level 8 each replica parsed a date that names a region by its own JDK's rules. So they could differ in two ways. One had stored another instant, under a JDK that may be long gone.
And arrays, late fields and replays parse the source again, by whichever JDK the node has now.

**The fix** is `EarlierDates`, from level 9 on, for the shards that have such rows.

1. A replica logs its JDK's rules (`Write.PinZones`). The first entry wins, and every replica reads sources by it from then on. Commits keep it, so rebuilds and snapshots do too.
2. Each replica compares the dates that it serves with that reading, once. It has each document that differs written again, with its source and version, on the condition of its sequence number.

Where all JDKs were alike, nothing differs and nothing is written. The rules are kept as their difference from the shipped ones, which for tzdata 2026a is 32 KB, for 134 regions.

| option | why not |
| --- | --- |
| Keep the rules in the metadata, and rebuild the replicas on nodes whose rules differ | The first design. It misses the likeliest case: health has told the operator to give all nodes one JDK, and the stored instants still differ. Two rebuilds at once would also cost a group its majority |
| Ship one more edition, frozen | No protocol, but every cluster on another JDK would have dates move, though its replicas agreed |
| Put the rules into each date field's options | Every cache is keyed by those, so all would follow. But the default format takes regions, so every date column of every upgraded index would be read from sources for ever |
| Mend the stored values in place | A replica's numberings are sorted by such values, and its join indices are saved. Only a write brings those along |
| Compare the replicas with one another | It changes nothing that they agree on. But it needs a call to each, and another round at every change of JDK or mapping |

**The cost.** One pass over the sources of each such shard for each date field, on a thread for merges. If the pinned JDK is newer than the one that stored a date, and the region's rules have changed since, that document
is written again though the replicas agreed. Like any that is written again, it then has a new `_seq_no`, and the instant of the shipped rules.

**Tests.** `EarlierDatesTest` has two replicas that differ, in the memtable, in a segment and in nested rows. `PinnedZonesTest` holds the stored form. `replicas_differ_by_their_jdks.py` runs real nodes on an altered JDK.

**Left.** Replicas can differ until `finish-upgrade` and that pass, and for good at a cut that was named before it. A document that its mapping no longer takes is only named in the log.
Which region a long name such as `Pacific Time` means still comes from each JDK. So do the rules for a `null_value`, and for an ambiguous date that `import` copied into a shard without earlier rows.
