# `load` doubled, dropped or changed rows, and exited with 0

**Found by** models' independent tests of feeds and of outside formats. The manual and [the journal](../loading-files.md) admitted some more: empty rows, lost digits and four guesses.

| how it showed | cause | fix |
| --- | --- | --- |
| A stopped, grown, resaved or widened file counted twice | Only rows of the new file were looked for, byte for byte | [Any other row needs `--append`](#editions-are-no-longer-guessed) |
| A gzip file lost its later members | The JDK takes a broken header for the end | Commons Compress reads it |
| Rows of NULLs, and rows equal to the header, were lost | They were always passed over | They are asked about, unless the header cannot be a row |
| A second header with a byte order mark was a row | The mark was part of its first cell | The mark begins a file |
| Totals counted twice | Only the last row was looked at | `Totals` looks at each |
| R's values moved by a column | `NA` passed for nothing after a last delimiter | It is asked about |
| A first row of text, `NA`, serial days and `1.10` were guessed | A question needed a sign of doubt | Now silence needs a sign, such as a usual name |
| Times, decimals and doubles lost digits | Only guessed doubles of up to four places were checked | `Digits` checks every value against the column that it will go to |
| Dates in JSON became text if some were not ISO 8601, or had `+0100` | The ISO ones counted as words | They are asked about |
| Parquet: damage, joined files, renamed columns, Base64, nested decimals, INT96, instants of nanoseconds as text | DuckDB and its driver were trusted with all of these | `ParquetFooter` checks the file, and `ParquetRows` types every level |

**Tests.** `DataFileTest`, `LoadTest`, and the three scripts `load_doubles_an_edited_copy.py`, `load_misreads_more_files.py` and `load_misreads_parquet.py`.

**Not chosen.** To pass over empty rows after a byte order mark would lose those of pandas' `utf-8-sig`.
To read INT96 as nanoseconds would overflow in the year 2262.

**Cost.** A CSV file is read three times again, since the survey no longer stands in for the rehearsal. A million rows of six columns took 26 s in one run on three cores, between runs of 25 and 19 s at fd08bf64.
Some files that loaded rightly are now asked about: a list of countries with Namibia,
a sheet with empty rows, a quotient of twenty digits. The check for an edition waits for a cut.

**Left.** Names are still evidence: a first row that says `Name`, serial days under `amount`, or the code `1.10` under `price`, is believed.
No program could tell these (`expectedToFail…` in `DataFileTest`), since each has the very bytes of a clean file that means something else:

| bytes | the clean file | the other |
| --- | --- | --- |
| `amount`, `45297` | an amount | 6 January 2024 |
| `price`, `1.10` | a price | a version |
| `Name`, `Rank` | a header and one name | two words |

To ask about each would refuse every table of text, and every price that ends in 0. Those load rightly at fd08bf64, and are far more common than their doubles, so users would lose. `--type`, `--columns` and `--date-format` say what is meant.

## Editions are no longer guessed

A model's independent test broke each way of knowing an edited copy by its values.

| tried | what it loaded twice |
| --- | --- |
| Half of a sample is there, byte for byte | a stopped, grown, resaved or widened file |
| Samples of both files, compared by value | wide rows, renamed headers, another `--id` |
| Those too | a figure changed in every row |
| Keys, guessed from types and names | keys of several columns, zip codes, a figure called `rate_per_hour`, and any text or date changed in most rows |

No such rule can be right, since a correction of dates has the very bytes of the next day's file.

**Fix.** `OtherRows` looks only at ids. Without `--append`, a file is refused if the index has a document from anywhere else, and none from this file. With `--id`, it is refused if some document's id is not the value of that field.
The message names such a document, both readings, and the option. The samples, the comparison of values and the guessing of keys are gone.

A query whose answer broke off after status 200 was taken for one with no more rows, here and in the check of `import`. It is now asked again.

**Tests.** In `LoadTest`, `anEditionThatChangesEveryRowIsRefused` and `anAnswerThatBreaksOffDoesNotShowAnEmptyIndex`. Also `repro/load_doubles_a_corrected_table.py`.

**Cost.** A script that loads a table in parts, or into an index that writers fill, stops with exit code 4 until it gives `--append`. That was why this rule was first turned down. But such a stop loses nothing, and doubled rows gave wrong sums in silence.
A script that always gives `--append` has no check at all, so `--id` serves it better. With `--id`, the check reads every id of the index: 0.25 s for a million on three busy cores, or 1.8 s if the field is no plain column. `--append` skips it.

**Left.** With `--id`, a load through a node with `--no-queries` gets no check. Two loads that begin at once may both find the index empty.
