# Searches as SQL

**The problem.** Every read of a service but a `GET` had to be rewritten.

## What a search becomes

| option | |
| --- | --- |
| Lucene queries on the shards | a second engine, without cuts, failover or the memory pool |
| A logical plan, built by hand | it would repeat the binder, and miss the cache of plans, rights and the list of queries |
| **SQL text with parameters** | chosen. The text has only constants, numbers and quoted names of mapped fields |

A search runs in rounds at one cut, and a round's statements run side by side. The total is counted only if the page is full, so a look-up is one statement. Each level of aggregations groups only the documents of the buckets shown above it.
The statements are made before the cut is taken, so the aliases and the fields that they rely on are checked afterwards, and the search begins again if those have changed.

**Relevance.** Ten unranked hits of 500 would pass for the best ten. Refusing every `match` without a sort would refuse many searches whose set of hits is beyond doubt. So it is refused only when ranking would choose the page.
The price is an error that depends on the data.

**Unmapped fields** match nothing in OpenSearch, where nearly every field is mapped. Here they are the default, and `must_not exists` would delete everything. They get 400.

## Beside OpenSearch 3.9

`RandomSearches` sends both the same requests. Of the first 600, 47 differed. Two faults were ours: `sum_other_doc_count` leaves out the buckets below `min_doc_count`, and where midnight comes twice, as in Havana, `date_trunc` names the second.
Sixteen searches included and excluded one name, which OpenSearch refuses. The rest, and six of the next 1,500, are its own quirks, which the generator avoids:

- The total of `exists` on a text leaves out empty strings, though its hits have them.
- A sort by `scaled_float` skips some of the first hits, which it finds with a larger `size`.
- `time_zone` moves a bound in milliseconds since 1970.
- Below an empty bucket, `extended_bounds` seem to get the `offset` twice.
- An empty `term` with `case_insensitive` matches nothing.

Once, on busy cores, it also left a matching document out of a page sorted by a date, where ours was right. We suppose that a refresh had split its segments, and have switched its refreshes off.

Then 1,400 with nested queries, on two more seeds, all agreed. The fuzzer found nothing in 3,762 inputs, which is few.

Medians in ms, of a few seconds each, with changing constants and no caches of results. Each had one node and six shards, on the same three cores as the client, in a busy machine. Times were in random order.

| | 5,000 documents | OpenSearch | 2 million | OpenSearch |
| --- | --- | --- | --- | --- |
| one id | 3.6 to 6.0 | 2.6 | 2.7 to 4.0 | 2.3 to 3.0 |
| a term, newest first | 3.8 to 4.6 | 2.2 to 3.1 | 6.7 to 8.3 | 4.0 to 7.6 |
| a term and a range, by amount | 8.9 | 3.4 | 18 | 19 |
| a count with `must_not` | 3.7 | 3.2 | 21 | 31 |
| two words, newest first | 3.6 to 4.3 | 3.0 | 9.5 to 12 | 4.5 |
| `terms` of 50,000 keys, with a sum | 6.2 to 9.4 | 4.4 | 62 to 66 | 102 |
| days, with a sum | 6.4 to 8.0 | 6.7 to 8.3 | 127 to 146 | 59 to 67 |
| `12h` in Berlin | 14 | 10 | 1,197 | 47 |
| `stats` of a date | 4.7 | 2.7 | 336 | 24 |
| 100 after a time | 7.9 to 9.7 | 5.3 | 188 to 232 | 11 |
| all, by a keyword, sorting the sources too | 15 | 3.3 | 3,951 | 7.2 |
| the same, fetching them afterwards | 7.8 | 2.3 | 465 | 8.3 |

The first answer of each was compared. Only the small `terms` differed, where OpenSearch had its default `shard_size` and so estimates. A search with two levels of aggregations over 230 indices took 1.1 to 3.6 s, cold.

The worst gap was the sort by a keyword, which read the source of every row. Sources now follow in a second round, unless the first key is a date. What is left is the engine's: shards cannot pass over rows by a text's bound, and a block's best
time says nothing after `search_after` if times are in random order. Asking for the NULLs in a statement of their own would take that from 255 to 140 ms, and was not built.

## Deleting

A delete expects the sequence number that the cut showed, in any term, since a scan does not give the term. Numbers are used again only after an accepted loss, so the index's epoch is checked before each batch.
499,456 of 2 million documents took 18 s, 4.5 of them in pauses. Meanwhile a single write's median went from 16 to 24 ms and its p99 from 35 to 39, and a look-up's p99 from 16 to 22.

## What a second look found

Deletes under a flood of rewrites and a killed node lost none of 6,065 documents that had to stay, and an index that was made again kept all of its own. The retry after 429 was not seen: a flood of bulks was refused at the port, and no delete was.
The faults were in what a request meant, and each deleted documents that its writer had spared:

- `logs-*,-logs-current` and `must_not` of `_index` went only by an index's own name, and not by its aliases.
- `exists` of an object saw only its mapped fields, and `dynamic` was trusted for documents older than that setting. A mapping does not record when it was set, so a delete trusts only one whose revision is 0.
- An IPv6 address matched only in the spelling that it was stored in. It is refused.

Eight searches of 7 KB ended a node with a heap of 512 MB. Each had 300 `exists` of an object with 450 fields. That is under the limit on characters, but its pieces took tens of bytes a character, and were charged at 4, afterwards.
A limit on that one query would have left the next, such as 65,000 dates that each stand for a period. So every piece is charged as it is made.

## Fields that are not mapped, again

Searches still trusted `dynamic` for older documents. Looking for the whole kind found two more: a field that only another of the indices maps, and `exists` of an object. Deletes refused all three.
But the belief about revision 0 was wrong. Creating an index already makes revision 1, so a delete trusted no index at all, and the same rule would have refused searches of indices that had always been dynamic.

| option | |
| --- | --- |
| Look in the sources | Right, but 3 µs a row for a misspelled name. Not built. |
| Look only while the index is small | A search would pass its tests and fail in production. Not built. |
| **The mapping records where it has always been dynamic** | Chosen. Searches and deletes share the rule. |

A restore sets `dynamic` last, so it has to state what the backup's mapping knew. Hence `always_dynamic` is an option.

## The four slow shapes

One shard of 8.3 million orders, on two cores of a busy machine. Medians of 3 to 8, in ms, one build after the other. Each change serves its own rows.

| | before | after | what changed |
| --- | ---: | ---: | --- |
| first by a keyword | 3,229 | 204 to 229 | `TextBound` drops a row by its code, before its `_id` is read |
| 100 after a time | 1,447 | 443 to 536 | an `OR` is tested on codes, and the sort's bound comes before the evaluator |
| days in Berlin | 830 | 326 to 418 | `RegionOffsets`, and no boxing |
| `12h` in Berlin | 8,187 | 455 to 548 | those, and one `date_bin` with a zone in place of a `CASE` of many calls |
| `stats` of a date | 2,234 | 131 to 162 | `epoch_ms` in place of a `numeric` for each row |

Testing an `OR` twice might have slowed one that passes every row. It took 147 to 173 ms, against 154 and 211, and two others took half their time or less. All five searches still read a whole column, which OpenSearch need not for the first two.

## The retry after 429

24 deletes at once, with batches of 5 MB, never filled the leader's 64 MB, on one index or on 24. So it was run by hand on a node whose `WriteGate` was changed to refuse two calls of deletes in five.
Exactly the matches were deleted and counted, with `max_docs` too.
`DeleterTest` now has the retries. Those of the last batch could not be cancelled, because a statement ended with its last row. A result can now outlast its rows, so every pause is part of the statement.

## Expiry on shards of the real size

`slice` on one untrained node with three cores and no replicas, once. A client wrote and looked up single documents meanwhile.

| | deleted | seconds | of them in pauses | a write's median and p99, ms | a look-up's p99 |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | | | | 18, 24 | 15 |
| the oldest month | 1,401,192 | 45.7 | 11.4 | 29, 44 | 19 |
| two more weeks, `scroll_size=10000` | 633,080 | 4.7 | 0.7 | 35, 86 | 29 |

The counts were exact. A batch is one round trip and a held reply, so the default gives 31,000 a second, or 9 million before `statement_timeout`. Harborline's day has 5.5 million orders.
