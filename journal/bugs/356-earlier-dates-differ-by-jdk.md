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

## What that left

| went by each node's JDK | now |
| --- | --- |
| earlier rows, until `finish-upgrade` and that pass, and for good at older named cuts | A read compares the dates itself, and fails with the document's id. Before any rules are pinned it compares with the shipped ones, which are all that replicas share |
| a `null_value` that names a region | It was read once for all shards, outside any pin. An earlier row now reads it again |
| the guess at an ambiguous date that `import` or a restore copied | It goes by the shipped rules. The pass now covers every shard of an earlier build, to mend what those stored |
| which names of zones there are, and what each means | `ZoneNames` comes with the build |

**The names** could not be changed, since old logs are replayed. So the table is JDK 25's own, and the formatter is handed regions in place of names. We compared it with the old reader on 98,670 texts: every name, in three patterns, at eleven times and under both editions.
The first try differed on 254. It asked the shipped rules whether an instant is in summer, and those did not know that Amman's or Istanbul's summer time had become standard. The library itself left 18, from Morocco's newer rules and Ireland in 1969.
The table now lists where the two disagree until 2103, and none differs.

| option for the names | why not |
| --- | --- |
| A `TimeZoneNameProvider` | The JDK's parser takes its names only from its own bundles |
| Refuse long names from level 9 on | It breaks feeds that work, and mends no stored row |
| Refuse to run on a JDK with other names | Any update of the JDK could then stop an index |

**Tests.** `ZoneNamesTest` runs a second JVM without the CLDR. `EarlierDatesTest` has the other three, and `replicas_differ_by_their_jdks.py` now demands a refusal before `finish-upgrade`.

**The cost.** After an upgrade, each date field of each shard is parsed once more in the background. The first query of such a field in a shard with earlier rows does that too, which was not timed.
Until `finish-upgrade`, a date for which this JDK and the shipped rules differ is refused, even if all nodes have that JDK.
At first the column of that reading was taken for one that scans want. So every new segment built it, each commit recorded it, and each restart parsed all sources again, for minutes on large shards. It is now never built ahead (`WarmSetTest`).

**Left.** In a shard without earlier rows, a read looks only at fields with a `null_value` or a format that names zones. So an hour that a region has twice, copied by 09c368c4 into a field of the default format, can differ until the pass.
The names of months and days still come from the JDK.
