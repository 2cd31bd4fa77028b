# A later page of a scroll meant something else than the first

**Found by** a model's independent test of the clients' interfaces. Every page was 200.

| how it showed | cause |
| --- | --- |
| 105 hits of 100, from two cuts, after a cut's name was given anew | The id kept the name and not the cut |
| 54 hits of 40 after a `GRANT`, and 44 of 60 after a `REVOKE` | A pattern goes by the present rights, and `_doc` holds an index's place in the list |
| An empty second page after the field of an `unmapped_type` was mapped | The first page's values were NULL, and the second looked only among NULLs |
| Hits were lost in a sort of a `double` beside a `scaled_float` | An index sorted by its decimals, and the next page compared their doubles |

**Fix.** `Sorting.fingerprint` is a hash of the indices in their order, of which late fields exist, and of the units of the sort values. A scroll's id has it, with the cut's id. It is compared after the page's statement has run, since only then is the node's mapping sure to be as new as the cut.
A field that a dynamic index gains with later documents is left out of it, so a scroll beside such writes goes on. At first that did not hold for its `.keyword`, nor for a key of the sort, which a model's independent test of this fix found (866). So the hash now has only the unmapped fields that documents may hold, and no unit for a NULL. Decimals are cast before they are sorted beside doubles.

**Pages by `search_after`** have no id, so the value of `_doc` carries the hash, as `NUMBER:HASH`. It does so only where the meaning can change: a pattern in a secured cluster, or a field that is still unmapped. It is compared only if the request names a cut.
A sort that ends in `_id` had no check at first, though 5ab525a0's manual offers it for paging. An id cannot carry a hash, so in those cases it now has one more value.

| not chosen | why |
| --- | --- |
| A place that does not depend on rights | It tells how many hidden indices a pattern has |
| A further element of every `sort` | Clients compare these arrays with their keys |
| The hash in the spare bits of the number | Too few are spare, so it would miss some changes |

**Also.** The id may stand in the path, as OpenSearch's JavaScript client sends it, and a later page heeds `rest_total_hits_as_int` (779).

**Tests.** `ContinuationTest`, and the three scripts `scroll_*.py`.

**Cost.** A 409 where hits were wrong. A program that does arithmetic on `_doc` meets a string in those two cases. Earlier builds refuse the string, so it begins with wire level 10.

**Left.** Pages by `search_after` are not checked before an upgrade is finished, since the next page may go to a node that takes no hash.
