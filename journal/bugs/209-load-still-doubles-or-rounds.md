# `load` counted totals, doubled wide rows and dropped digits

**Found by** a model's independent test of the fix of bug 130. Each load exited with 0.

| how it showed | cause | fix |
| --- | --- | --- |
| A sheet with subtotals summed to 195 for 65 | The subtotal of a single row proves nothing, and then spoiled the running sum | Later totals are also checked without such subtotals |
| `Total,10.00` under three of 3.33 was a row | The tolerance was half a cent | It is half of the last place for each row, up to 1% of the total |
| A grown file of rows over 32 KB was loaded again | No such row was sampled | Ten are, if most rows are wide |
| A dynamic template made 0.12345 into 0.12 | New fields were checked as if there were no templates | `NewFields` follows them |

**Tests.** `DataFileTest`, `LoadTest` and `load_still_doubles_or_rounds.py`.

**Cost.** Ten wide rows stay in memory. A few more files need `--no-totals`. The tools do not link the server's code, so the matching of templates is written twice.

**Left.** A total over a file's only row is loaded. These were seen once each, and have no test: a new file is refused as an edition if its key is an unnamed first column and the others have few values;
a copy with most headers renamed is loaded again; and so is the same file under another `--id`.
