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

**Tests.** `DataFileTest`, `LoadTest`, and kinds 11 to 14 of `repro/answers_differ.py`.

## Five more kinds

A tester found five files that still loaded wrongly in silence. No reading of them is sure, so each became a question with an option that settles it.

| file | what raises the question | what it still misses |
| --- | --- | --- |
| only text, and no header | no name is a usual one, and each is written like some cell below it | a first row that alone has a digit, say |
| cells parted by spaces | one column, whose lines split evenly | |
| `NA` among text | any, but among codes of capitals | R's `NA` among country codes, without quotes |
| serial days | five digits, under a name that suggests a day | other names |
| a table as one JSON object | one document, whose members have the same labels, or that wraps rows | |

Asking about every file of only text would be exact, and would refuse most clean ones.
