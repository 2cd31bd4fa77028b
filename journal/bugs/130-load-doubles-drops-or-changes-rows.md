# `load` doubled, dropped or changed rows, and exited with 0

**Found by** models' independent tests of feeds and of outside formats. The manual and [the journal](../loading-files.md) admitted some more: empty rows, lost digits and four guesses.

| how it showed | cause | fix |
| --- | --- | --- |
| A stopped, grown, resaved or widened file counted twice | Only rows of the new file were looked for, byte for byte | [Any other row needs `--append`](#refusals-in-place-of-guesses) |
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

**Not chosen.** To sample every earlier file would read all ids at each load. To pass over empty rows after a byte order mark would lose those of pandas' `utf-8-sig`.
To read INT96 as nanoseconds would overflow in the year 2262.

**Cost.** A CSV file is read three times again, since the survey no longer stands in for the rehearsal. A million rows of six columns took 26 s in one run on three cores, between runs of 25 and 19 s at fd08bf64.
Some files that loaded rightly are now asked about: a list of countries with Namibia,
a sheet with empty rows, a quotient of twenty digits. The check for an edition waits for a cut.

**A copy with a figure changed in every row** passed for new data. It is now known by its keys, and a daily file passes by its date. One without a date has the bytes of a correction, and needs `--append`: its rows could not be told from the earlier ones anyway.
That cost one more query. To demand `--append` whenever the index holds another file was not chosen, since it would stop every script that loads a table in parts.

## Corrected tables that were still doubled

A model's independent test found three (`repro/fixed/load_doubles_a_corrected_table.py`).

| table | cause | fix |
| --- | --- | --- |
| a key of several columns | Each column was compared apart, and any 1,000 rows were taken | Whole keys are looked up, and one by one if the answer is full. That costs up to 20 more queries |
| zip codes as the key | Text of digits was not looked up | It is, without its leading zeros |
| a figure called `rate_per_hour` | `hour` made it a key | No name with `per` is one, nor a fraction under a name such as `rate` |

Keys are still a guess. A whole number under a name such as `year_total` is taken for one, and a table whose keys repeat is not checked by them.

A query whose answer broke off after status 200 was taken for one with no more rows, here and in the check of `import`. It is now asked again (`LoadTest.anAnswerThatBreaksOff…`).

**Tried and withdrawn.** Commit 4d2cfd26 demanded `--append` whenever the index had rows from anywhere else. That needs no guess, refused every edition in the tests, and saved some 400 lines.
But it stopped each script of fd08bf64 that loads a table in parts. Those would then always give `--append`, and have no check at all.

## Refusals in place of guesses

We had argued that no program could tell these, since each has the very bytes of a clean file. That is true, but a program can refuse.

| bytes | one meaning | the other | now |
| --- | --- | --- | --- |
| the same rows with other dates | the next day's figures | a correction | `--append`, whenever the index has other rows |
| `Name`, `Rank` | a header and one name | two words | `--header` or `--columns`, whenever the first line would fit as a row |
| `amount`, `45297`; `price`, `1.10` | an amount; a price | a day; a version | No bug: the column has the number that the file has, as after PostgreSQL's `COPY` |

**Editions.** `OtherRows` is back from 4d2cfd26, and looks only at ids. A stop with exit code 4 loses nothing, and doubled rows gave wrong sums in silence. The samples, the comparison of values and the guessing of keys are deleted (09c368c4 has them).
To keep them as a second check behind `--append` was not chosen: four designs had each been broken, and its false alarms would need a second option to override the first. A load with `--id` that may not query now needs `--append` too, where it had gone unchecked.

**Headers.** The line is read as a row of the types that the other lines give. If it fits, the user is asked, unless it names a field of the index or of `--type`. An empty cell, `NULL` and `NA` fit anything.
Two lists of usual words and the comparison of spellings are deleted. They had also taken `Bo,2023` above `Al,2024` for a header.

**Tests.** `LoadTest.anEditionThatChangesEveryRowIsRefused` and `DataFileTest.aFirstRowThatFitsEveryTypeIsAskedAboutWhateverItsWords`.

**Cost.** A table of only text needs `--header` for its first load, and a script that loads in parts needs `--append`. One that always gives it has no check, so `--id` serves it better.

**Two first loads at once** both found the index empty, and doubled it. A load now takes a turn before it fills an empty index: it raises the version of a tombstone, which only one writer can do. The other waits for its rows, and is then checked as usual.
To send one row and look again would need no tombstone, but that row must be taken back, which a bulk's actions cannot be. `LoadTest.ofTwoFirstLoadsAtOnceOneIsRefused` tests it.

**A first row with a word among numbers** was still taken for the header. It is now asked about if that word is one for no value, such as `unknown`, if any of its cells comes again in its column, or if one with a digit or an `@` has the form of the cell below.
To ask whenever most cells fit was not chosen: `name,city,age` is such a line.

**A first load that was killed** before it had saved a row kept its turn, so its second run needed `--append`. The turn's version now says how its holder makes ids, and a load that makes the same ones may go on (`LoadTest.aFirstLoadThatEndedBeforeAnyRowCanBeRunAgain`).

**Left.** `Ada,Rome,soon` above `Bo,Oslo,5` has the very form of `Name,City,Age`, and is taken for the header.
