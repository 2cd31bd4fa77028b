# `import`, `backup` and `restore` left something out, and succeeded (N4, N6)

**Found by** reading each command for one rule: success means that everything asked for was done.

| how it showed | fix |
| --- | --- |
| N4: `import` left out analyzers, normalizers and `copy_to` with a note. A `must_not` on such a field then deleted what OpenSearch spares | The mapping's `_meta.refuse_searches` lists those fields, the targets of copies and derived fields. `RefusedFields` gives any search of them 400. An index's default analyzer marks all text |
| N6: `backup` lacked the templates that its user may not read, and so it did the views that also read another index | It stops before it writes anything, unless the user may read `*` or gives `--readable-only` |
| `restore` exited with 0 though an alias, a view or a template was refused | It exits with 1. One that the cluster has unchanged counts as restored |
| `import --shards` did nothing to an existing copy | It is refused if it differs |

**Where the mark lies.** An option of the field would have been checked with the field, but needs a wire level, and can never be taken off. `_meta` passes through backups, snapshots and earlier nodes as it is.
Clients replace `_meta` for their own ends, so a new one inherits the list unless it has its own. To give such fields no column would have taken them from SQL too, where their meaning is defined and not in doubt.

**Why `backup` asks for `*`.** A count of the hidden templates would spare some users the option. But it tells them of objects that they may not see, and views would need the same. A node of 09c368c4 cannot be asked, so there only an admin goes without the option.

**Tests.** `ImportTest.aFieldThatWouldMatchOtherDocumentsIsNotSearched`, which first has OpenSearch spare each document; `SecurityTest.aBackupLeavesOutWhatItsUserMayNotSeeOnlyIfTold`; `BackupTest.versionsAndAliasesCross`.

**Left.** An index that was imported earlier has no mark, and a node of 09c368c4 ignores one. `exists` is refused on such a field too, although an analyzer seldom changes it.
