# `load` exited with 0 and did less than the file said (N10, N11, N13)

**Found by** a model that tried other systems' public bug reports here. The last four rows came from reading `load` for the same rule: success means that everything asked for was done.

| how it showed | cause | fix |
| --- | --- | --- |
| N10: in a file in the form of a bulk, each action became a document, and no delete was applied | Every line was a document | `BulkRows` knows the form by the first line, and refuses a mixture |
| N11: dates as Kibana, HTTP or a log spells them stayed text, so a range took the wrong rows | The question needed the date at the cell's start, and every cell to be one | `DateSpelling.mayBeDate` looks for signs anywhere in a short cell. `Lookalikes` lets a few other words be among them, for amounts too |
| N13: one `"n/a"` cost a JSON field its column, with a notice | Mixed kinds were left unmapped | It is refused as in CSV, and `--null` works on JSON |
| A JSON field that first came after line 10,000 had no column, with no notice | Only so many lines were looked at | All are |
| A renamed column, or an array, had no column, so a sum passed over its rows | A notice, and none for JSON into an existing index | `MissingColumns` checks each value against the mapping that it will meet. `--unmapped` allows it |
| `--null`, `--skip`, `--columns`, `--decimal` and `--date-format` did nothing to JSON or Parquet | Only CSV read them | Those that do not apply are refused |
| `--shards` did nothing to an existing index | | It is refused if it differs |

**The order of actions.** Rows go in four bulks at once, and a failed one is sent again, so a delete could overtake its document. Actions go in one bulk at a time, and a bulk is split so that no request has an id twice.
To fold each id's actions into one write would keep four senders, but needs every id in memory and a second copy of the rules for merging an update.
Run again, a bulk does the same again. An action that is refused with 409 counts as there already only if the document is just its own.

**Not chosen.** To read the new spellings of dates unasked: each list of them has been incomplete, and Kibana's has no zone. A wrong sign only costs a question.

**Tests.** `LoadTest.theActionsOfABulkAreAppliedInTheirOrder` and `aFieldThatTheIndexLacksIsNotLeftOutUnasked`; in `DataFileTest`, `aDateInAnySpellingIsNotLeftAsTextUnasked` and `noValueOfJsonLosesItsColumnUnasked`.

**The rest.** Quarters, weeks, `01/2024` and `/Date(…)/` are signs of a date too, and any fraction in a JSON string is asked about. A dynamic index gets the same questions about the strings of its new fields, unless a template or an object has a rule for them (`LoadTest.aDynamicIndexTakesNoStringForTextThatMayBeADate`).

**Left.** `2024-01`, which sorts as its months do, a foreign month with no year, and whole numbers in JSON strings, which are mostly ids, stay text.

**Other ways to save a file.** 165 variants of a CSV file, a file of JSON lines and a bulk were then read, as spreadsheets and editors save them. 103 gave the same result, 40 were refused with their cause, and the other 22 were read as they were written.
