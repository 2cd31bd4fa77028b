# Regular expressions were compiled outside the memory pool

Found by the outside check of f5f98ea.

**How it showed.** One `SELECT` of 3 KB, with thirty patterns, ended every node of a cluster.

**Cause.** A counted repetition is written out, so a pattern within the limits can take 50 MB. Each was compiled with its expression, kept for as long, and charged to nothing.

**Fix.** `RegexMatch` compiles a pattern when a batch reaches it, charges the query first, and drops it after the batch. So a thread holds one pattern at a time, however many
the statement has. What does not fit gets 53200. The old estimate of a pattern's size took all repetitions to be nested, and would have charged ordinary patterns tens of megabytes, so
it now follows the nesting. The limit on that size is unchanged.

**Tests.** `RegexMemoryTest`. `one_regex_query_ends_every_node.py` says `ok`.

**Cost.** A pattern is compiled once a batch and not once a scan: 65.9 CPU-ms for 300,000 rows against 63.8, in one run each. The charge is for the worst case, 200 bytes an instruction, so a pattern near the limit takes
200 MB of `cutline.query_memory` for each thread that runs it, and on a heap of 1 GB it may be refused. An invalid pattern of over a thousand instructions now fails only when a row reaches it.

**Attacked.** Someone who had not written the fix ended a node with one pattern of 36 characters, which the old estimate would have refused. The new estimate took `[!-[:alpha:]` for the start of a
longer class, where RE2 reads a range and ends the class, and so it missed the repetitions that followed. It now reads ranges as RE2 does. `RegexMemoryTest.noClassHidesARepetition` fails
without that. Of 173,000 random valid patterns, five had compiled to over twice their estimate, and now none does. Patterns with hundreds of groups did no harm.

A further attack ended a node with `[!-\s((a{1000}){1000}){1000}]`, which f5f98ea refuses. The estimate read the pattern as written, but RE2 gets it with `\s` respelled, which ends that class sooner.
The estimate now reads what RE2 gets. Three new cases of the same test fail without that. Of 131,000 random valid patterns with such escapes, none then compiled to much over twice its estimate.
