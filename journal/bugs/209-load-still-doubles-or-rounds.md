# `load` counted totals, doubled wide rows and dropped digits

**Found by** a model's independent test of the fix of bug 130. Each load exited with 0.

| how it showed | cause | fix |
| --- | --- | --- |
| A sheet with subtotals summed to 195 for 65 | The subtotal of a single row proves nothing, and then spoiled the running sum | Later totals are also checked without such subtotals |
| `Total,10.00` under three of 3.33 was a row | The tolerance was half a cent | It is half of the last place for each row, up to 1% of the total |
| A grown file of rows over 32 KB was loaded again | No such row was sampled | Ten are, if most rows are wide |
| A dynamic template made 0.12345 into 0.12 | New fields were checked as if there were no templates | `NewFields` follows them |
| A total over a file's only row was loaded | Two equal rows proved nothing | It is asked about |
| A copy with most headers renamed was loaded again | Rows were compared by name | Without enough shared names, their values are compared in any order |
| So was the same file under another `--id` | All documents with ids of their own counted as this load's | Only those do whose id is in that field |

**Tests.** `DataFileTest`, `LoadTest` and `load_still_doubles_or_rounds.py`.

**Cost.** Ten wide rows stay in memory. A few more files need `--no-totals`. The tools link `core`, to match templates as the nodes do. Their own copy had taken `?` for a wildcard.

**Left.** A renamed file of one column is loaded again. Seen once, with no test: a new file is refused as an edition, until `--append`, if its key is an unnamed first column and the others have few values.
