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
`"example.com.au"` whenever `"example.com"` changed. So a string, number or boolean stands beside longer keys.

The second draft still took any other value for the replacement of an object. `{"example.com": null}` dropped `"example.com.au"`, and so did `[]`, and a list of files
for version `"1.2"` dropped those of `"1.2.3"`. It failed 13 cases of `UpdateTest`.

| for a null above an unmapped dotted key | why not |
| --- | --- |
| Remove the key | A silent loss, which ba9da66c did not have. |
| Keep it, as ba9da66c and OpenSearch do | If `o.g` is mapped later, it shows a value that `{"o": null}` was meant to clear. |
| Go by whether the update's own key has a dot | `{"o.p": null}` above `"o.p.g"` looks just like the two hosts. |
| **Ask the mapping, then the source, and otherwise refuse** | Chosen. It also needs no second pass. A map that is declared with `"enabled": false` is never refused. |

**Memory.** An update of 90 kB can have 90,000 dots, and each is a node of the tree. Forty writers of such updates did not end a node with a heap of 300 MB, on four cores,
but nothing bounded how many trees stood at once. So an update takes a turn of 400 bytes for each step before it is read.

**A dotted name into an array of objects is refused.** By path, `{"lines.0.sku": "A"}` replaces all the lines with one object. Nobody who sends that means it.

**Old logs.** The new update has tag 80, and tag 2 is replayed by the same code without the tree of paths. On 500,000 random pairs of a source and an update, under a mapping without
options, that gave the same bytes, values and error codes as the jars of ba9da66c. Merging by spelling fails 20 of the 36 cases of `UpdateTest`.

**An update that changes nothing** is a `noop`, as in OpenSearch. Before, it raised the version, and the next external version got 409. Comparing the bytes would miss a
source with spaces in it, so the merge compares each value that it replaces, until one differs. `1.0` and `1.00` count as different, which costs only a write.

## The fine print at 10d010e9

An update's `doc` is merged by path: objects merge key by key, and any other value replaces, `null` and arrays included. `{"o.g": 1}` and `{"o": {"g": 1}}` name the
same path, and the document keeps its own spelling. `{"o": null}` clears both, if the mapping has the object `o`.

- A dotted name cannot reach into an array of objects, and an update may not give one path two values. Both get 400.
- Unmapped keys such as `"example.com"` and `"example.com.au"` stand side by side, if the shorter holds or gets a string, number or boolean. Otherwise a `null`, `[]` or array of objects
  for the shorter may be meant to replace the longer, and gets 400 unless the update names that too. In an object that is mapped with `{"enabled": false}` they always stand side by side.
- An update that changes nothing answers `"result": "noop"` and leaves the version as it is, unless it says `"detect_noop": false`.
