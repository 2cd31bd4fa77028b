# One door for writes

## The problem

Resolving a name, checking rights, applying templates, mapping new fields and keeping order all lay in `server.rest`, and took an HTTP request.
`INSERT`, `COPY` and a copier of indices would each have had to repeat them.

## What was done

They moved to the module `ingest`, which needs only `cluster`. A `WriteRequest` has the caller, the client's presence, a charge for memory, and what marks
an import's or a restore's copies. `Ingest` takes one write or a bulk, and gives outcomes. The server keeps the parsing, the slicing and the JSON.

Templates are stored as their clients' JSON, and reading that takes 800 lines of OpenSearch's dialect. Those stay in the server, behind `TemplateReader`.
A request has no deadline of its own, since nothing would have used it: each call to a leader has its 20 s.

Naming the client in the request showed [bug 286](bugs/286-bulk-with-a-new-field-forgets-its-client.md).

## What was not deleted

The plan was one queue for each request and shard, in place of the rules by which a write waits for an earlier one. It was worked through and not built,
since each of those rules is the fix of a bug that a queue would bring back.

| rule | with one queue for each shard |
| --- | --- |
| `PendingWrites` lets other documents pass a write that waits for its field | they would wait or fail with it ([219](bugs/219-new-field-fails-its-bulk.md)) |
| its Bloom filter holds those documents across slices | a queue would hold the writes, and outgrow the request's memory |
| the bit set of `BulkWrites` holds documents that failed under another name | such a write has no index, and so no shard to queue at |
| `UnsentWrites` keeps a write out of the entry of an update that may be refused | the order within one entry is the shard's, so a queue would have to send one write at a time ([237](bugs/237-refused-update-is-passed.md)) |

Putting writes off in every bulk, and not only in sliced ones, would save about 60 lines. But they would then wait for other indices' lost shards, for which
[the fix of 251](bugs/251-unwritten-values-type-fields.md) was taken out. That bug stays open: it needs the shard to say what it wrote before a field is typed.
