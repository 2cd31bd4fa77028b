# Updates merge by path

**The problem.** The column `o.g` may be spelled `{"o.g": 2}` or `{"o": {"g": 2}}`, and at ba9da66c an update merged only keys that were spelled alike. Of six
updates in the other spelling, three were acknowledged and left the old value, two got 400, and one made a late field NULL.

| option | why not |
| --- | --- |
| Expand every dot when a document is written | `_source` would not be what was sent, and stored documents would still need the other rule. |
| Drop the source's key, and write the update's | It is the least code. But a program that reads `_source.o.g` loses its field because another sent `"o.g"`. |
| Merge by path only where a field is mapped | A field that is mapped later would show the old value. |
| **Replace the value where it stands** | Chosen. The source is still streamed, beside a tree of the update's paths. |

**A dot is not always a step.** The first draft let any value at a path remove every key below it. A document that counts visits by domain would then have lost
`"example.com.au"` whenever `"example.com"` changed. So a string, number or boolean stands beside longer keys unless the mapping has its name. A null removes
them, unless the source shows that the shorter key held no object. A null for a key that the document lacks cannot be told from the removal of an object, and is taken for that.

**A dotted name into an array of objects is refused.** By path, `{"lines.0.sku": "A"}` replaces all the lines with one object. Nobody who sends that means it.

**Old logs.** The new update has tag 80, and tag 2 is replayed by the same code without the tree of paths. On 500,000 random pairs of a source and an update, under a mapping without
options, that gave the same bytes, values and error codes as the jars of ba9da66c. Merging by spelling fails 20 of the 36 cases of `UpdateTest`.

**An update that changes nothing** is a `noop`, as in OpenSearch. Before, it raised the version, and the next external version got 409. Comparing the bytes would miss a
source with spaces in it, so the merge compares each value that it replaces, until one differs. `1.0` and `1.00` count as different, which costs only a write.
