# Snapshots and backups lost views, the order of columns, digits and line breaks

Found by a model's independent test of backups and snapshots, at fd08bf64 (`repro/fixed/copies_lose_views_and_details.py`). The line breaks were a known issue.

| how it showed | cause | fix |
| --- | --- | --- |
| A snapshot lacked a view of constants | Views were chosen by their indices | It has those that read no index too |
| `restore` dropped a view whose alias had moved | Its statement listed a column that the new index lacks | The statement gives such a column's type |
| A nested table's columns changed places | A mapping's JSON does not keep their order | The manifest does |
| A `null_value` of 1.10 became 1.1 | The tool read numbers as doubles | Mappings, templates and manifests keep every digit |
| A backup could not be restored | A later field refused an old document, and no column showed that | After any refusal, the restore starts again and maps the fields last |
| Line breaks in a source became spaces | A bulk cannot carry them | Such a source is filed as a string, and sent by itself |
| One refused alias cost all the others, and the views | They were one request | Each has its own |

**Tests.** `WholeCopiesTest`. It also compares every table, source and mapping of random indices after both kinds of restore. `-Dcutline.seeds=N` runs more of them.

**Cost.** Backups have format 4, which earlier builds refuse. Sources with line breaks restore at the rate of single writes, 64 at a time.

**Left.** An earlier copy cannot give back what it never held.
