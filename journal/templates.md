# Templates, and indices that a write creates

**The problem.** Kafka Connect's sink died on `wait_for_active_shards`, Flink's on a missing index, and Logstash would drop each new day's events.

**Only where a template matches.** OpenSearch creates any index that is written to. Here that would turn a misspelled name, or a feed that outlives a deleted index, into a new index without columns.

**A template is stored as its JSON,** and laid under a request by the node that creates the index. Parsed settings could not tell a default from a choice. The log entry is the ordinary one for a new index, so old logs mean what they meant.
Two templates that overlap at one priority are refused in the log, where a race cannot pass.

What went wrong:

- Of nine first writers at once, one got 404. It was told that the index existed, and then waited on its own node's metadata, which did not have it yet. It now syncs first.
- A template reached into a restore, and its `long` refused a saved document. Hence `ignore_templates`.
- Aiven's sink maps bytes as `binary`, which was refused, and maps an array as its element. So a request's field keeps `nested` and `meta.array` from the template, where OpenSearch would replace it whole.

**Runs.** A first write took 0.21 to 0.35 s on one node, and a bulk that creates 16 indices 3.3 s. Flink's sink is in `FeedsTest`, with the metadata's leader killed and no restart of the job. Aiven's 4.2.0 is not on Maven Central, so no test has it.
Its task was run three times on 20,000 records, each time with another of three nodes killed. Two runs ended with the right sums. In the third it sent again a write that had been applied, got 409 for an equal external version, and stopped, as it
does by default and warns of at its start. That 409 is what `external` means, so it stays.

**Logstash.** Its template without ECS needs `dynamic_templates`, which are built, and a `geo_point`, which in a template is no column.
That for ECS, which is its default, has some 1,100 fields, and does not say which are arrays. It was refused at first, and Logstash then drops every event of a new index.

| option | |
| --- | --- |
| Raise the limit of 1,000 fields | Old log entries replay by that limit, and every event with `tags` would be dropped, since that is an array. Not built. |
| Ignore its fields, and go by first values | `user.id` would be a `long` after `1000`, and refuse `S-1-5`. Not built. |
| **Turn its fields into `dynamic_templates`** | Chosen. Each gets its declared type when a document first has it, and is an array if that value is one. Nothing new is stored. |

The rules take 31,610 characters, and travel with each call of a write, as the fields would have. `date_detection: false` becomes rules too. Its outermost objects stay declared, or one `"host": "a"` would shut out `host.name` for a day.
Its own files, in the legacy form and the present one, were accepted, and 726 made-up events in the shapes of Beats and its filters were all saved. Logstash itself was not run.
An array in a field whose first value was none still gets 400, as in any dynamic index.

**Not done.** Arrays in a sink's records need a template.
