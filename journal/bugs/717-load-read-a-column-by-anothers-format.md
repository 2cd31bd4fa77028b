# `load` read dates cell by cell, and kept JSON's usual times as text

**Found by** a model's independent test with outside files. Each load exited with 0.

| how it showed | cause | fix |
| --- | --- | --- |
| Beside `epoch_second`, the day `20240105` fell in 1970. With `d/M/yyyy` and `M/d/yyyy`, one column was read by both | Each cell took the first format that fitted | `DatesSeen` keeps the spellings that read the whole column. If those disagree, or none is left, it asks. `--date-format` may name its column |
| One value of 13 digits made milliseconds of seconds | One such value was enough | All must have 13 |
| `"2024-01-05 10:00:00"` in JSON was text, so ranges missed rows | It was exempt from the question, as text that sorts like a time | JSON and CSV share one test for ISO 8601. The new field gets a `format`, in a dynamic index too |

A count fits nearly any digits, so an `epoch_second` that names no column loses to no usual spelling in silence, and serves several columns only if their numbers are of one size.

**Not chosen.** To rewrite JSON's times with a `T`, as CSV's are: a source is stored as it was written, and a bulk must end as `_bulk` would. To forbid ISO 8601 beside another spelling: it has one meaning, and spreadsheets mix it in.

**Tests.** `DataFileTest.aColumnIsNotReadByAnothersFormat`, `LoadTest.theUsualTimesOfJsonAreDates`, and the scripts `load_reads_dates_by_another_columns_format.py` and `load_keeps_the_usual_json_times_as_text.py`.
`SpelledTablesTest` writes seeded tables in many spellings. It found two more kinds, whose lines were rejected one by one and which are now asked about: `yyyy-dd-MM`, and a field of dates whose whole column has an unknown spelling.

**Cost.** A column that mixes spellings needs `||`, and one of milliseconds that reaches before 2001 needs `epoch_millis`.
