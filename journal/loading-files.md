# Loading files as people save them

**The problem.** `load` changed data and exited with 0. Two quotes in a `.tsv` swallowed the rows between them, the code `1E5` became 100000, the German `12.000` became 12,
`20240106` landed in 1970, and a file with semicolons was one column. One `#N/A` made amounts text. A corrected sheet was counted twice. With 2b570f3's coercions, `19.99` after
10,000 rows of `100` became 19, and a Parquet instant moved by an hour in Berlin.

**The cause** was one design: `Cells` (ba9da66c) judged each cell alone, under types guessed from the first 10,000 lines. But `12.000` or `3/4/2024` means nothing alone. Only its column, or its file, can say.

**The design.** Every cell is seen first. A column keeps the readings that fit all of its cells: two decimal marks, fourteen ways to write a day. One left is the answer.
More than one is an `Ambiguity`, which names the line, the value and the option. All of a file's ambiguities are reported at once.

| option | why not |
| --- | --- |
| Let DuckDB's `sniff_csv` choose, since `tools` has it for Parquet | It always gives one answer, and never says that another fits too. For the header `a;b,c` above `x;1,5` it chose the comma |
| Detect the encoding | Any bytes are valid Latin-1, so it would be a silent guess. Commons IO reads the byte order mark, and the user names the rest |
| Keep every doubtful column as text | No value changes, but `max` and `<` are then wrong without a word |
| Ask about every `1.10` | That is every file of prices. It is asked only beside `1.1` or `1.9`. A lone `1.10` that was meant as a code still becomes a number, and `_source` keeps its spelling |
| Take `1,5` for a number everywhere | Between commas or tabs it is as often a list of ids |
| Let `--replace` delete the rows of an earlier edition | It would delete on the word of a sample |

So Commons CSV parses the file under each delimiter, and `java.time` each date under each pattern, and our code only counts which fit.

**Files from the real programs** (PostgreSQL, MySQL, R, pandas and LibreOffice, and handwritten ones in the manner of banks and Excel) found what handwritten variants of one table had not. All of these exited with 0:

- `COPY`'s `\n` and `\\` stayed as two characters, even after the `--null '\N'` that `load` itself asked for. `NULL` and R's `NA` were text in a column of text.
- A file with no header lost its first row. A header that came again was a row.
- `+5.00`, `1 234,50`, `EUR 12.50` and `31. Jan 2024` became text, since the survey doubted only a column that had *some* numbers or dates.
- Under `"dynamic": true` every column became text.
- A second run with the right `--decimal` said "there already", and kept the wrong values. To put the options in the ids would have doubled the rows, and a sample would miss one changed row.

Still unnoticed: a file of only text with no header, a table parted by spaces, `NA` in unquoted text, and pandas' default JSON, which is one document.

**What it costs.** At first a CSV file was read three times. A million rows of six columns, into one node on a busy machine, took 26 and 29 s, against 15 and 15 at ba9da66c. The first version took 39 s: it tried
every date pattern on any text of three words, and a regular expression on every plain number. Since the survey stands in for the rehearsal when no row is bad, it takes 23 and 22 s, against 16 and 15, run in turn. The survey is the rest.
Of 75 ways to save one table, none is misread but for serial days, which stay numbers. Sixteen are refused with their cause.
Some files that loaded rightly are now asked about, such as one whose only fractions have three places. `COPY`'s rows of nothing but NULLs are passed over with a spreadsheet's empty rows.

**Tests.** `DataFileTest`, `LoadTest`, and kinds 11 to 14 of `repro/guards/answers_differ.py`.

## Five more kinds

An independent check found five files that still loaded wrongly in silence. No reading of them is sure, so each became a question with an option that settles it.

| file | what raises the question | what it still misses |
| --- | --- | --- |
| only text, and no header | no name is a usual one, and each is written like some cell below it | a first row that alone has a digit, say |
| cells parted by spaces | one column, whose lines split evenly | |
| `NA` among text | any, but among codes of capitals | R's `NA` among country codes, without quotes |
| serial days | five digits, under a name that suggests a day | other names |
| a table as one JSON object | one document, whose members have the same labels, or that wraps rows | |

Asking about every file of only text would be exact, and would refuse most clean ones.

[A later round](bugs/130-load-doubles-drops-or-changes-rows.md) asks about most of what these still miss, and now about every file of only text.

## The fine print at 10d010e9

Every cell of a column is seen before the column gets its type. An empty cell is missing, and `""` is an empty string. A row with nothing in it is passed over, unless the file has one column.
Text is kept as it is, with its spaces, and a number keeps its digits. A column goes to the field whose name differs from its own at most in case and surrounding spaces.
If an existing index has no such field, it gets one under `"dynamic": true`. Otherwise the column is named and stays in `_source`, as text if its type is in doubt.
A first column with no name, as pandas and R write it, is `row_label`. A line that repeats the header is passed over.

| | read without being told | asked about | option |
| --- | --- | --- | --- |
| encoding | UTF-8, and UTF-16 with a byte order mark | other bytes reject their line | `--encoding windows-1252` |
| delimiter | `,` `;` tab `\|`, a space after it, and Excel's `sep=` line | two that fit; spaces | `--delimiter ';'`, `space` or `tab` |
| header | the first line that is not blank | a title above it; values in a column with no name; a name that looks like its column's numbers or dates; a line of text with no usual name, written as the rows are; no name that the index knows | `--header`, `--skip 2`, `--columns a,b,c` |
| quotes between tabs | as a spreadsheet or as a database writes them, where the file shows which | `"Jumbo"` with no other sign | `--quotes`, `--no-quotes` |
| backslashes | between tabs, the escapes of PostgreSQL and MySQL if there is a `\N`, and text if one is no escape. Elsewhere text | `C:\new` between tabs | `--backslashes`, `--no-backslashes` |
| numbers | `1,234.5`, and `1.234,5` between semicolons. With cents, also `+5.00`, `1 234,50` and `1,23,456.00` | `12.000` with no fraction elsewhere; `1,5` between commas or tabs | `--decimal point`, `--decimal comma` |
| codes | `01067`, `+4930` and `A7` make their column text | `1E5`; `1.10` beside `1.1` or `1.9`; `$5`, `5%`, `(5)`, `12 000`; an amount that a `double` would round | `--type code=keyword` |
| dates | ISO 8601, `2024/01/31`, `31.01.2024`, `31 Jan 2024`, and `1/31/2024` where one order fits the column. `20240131` among dates. A time with no zone is UTC | `3/4/2024`; a year of two digits; other forms, such as `2024.01.31`; a number among dates, but for milliseconds of 13 digits; `45297` under a name such as `due_date` | `--date-format d/M/yyyy`, `epoch_millis`, `epoch_second` or `serial_day` |
| missing values | empty cells; R's `NA`, where all text has quotes | a word among numbers or dates; `#N/A`, `NULL`, `NaN` or `\N` anywhere; `NA`, but among codes such as `ZA` | `--null '#N/A'` |

Amounts become `double`. `--type price=decimal:2` makes one [exact](../docs/reference/documents.md#money), to two places. A last row that totals the others is refused, and so is a workbook. A field with a `format` of its own gets its cells as they are spelled.
Serial days count from 1900. Under a name that does not suggest a day they are numbers, unless you give `--type` too.
