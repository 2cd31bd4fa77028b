# `load` made one element of an array, took a total for a row, and ignored a format

**Found by** a model's independent test with outside files. Each load exited with 0.

| how it showed | cause | fix |
| --- | --- | --- |
| `{red,blue}` from our own `COPY` became one element | The cell went as text, whatever its field was | It is parsed by SQL's own reader of arrays, and the column's one reader reads the elements. Any other list is refused, and that form in a new field is asked about |
| A total labelled `All`, or not at all, counted twice | A total needed one of a few words | A row with an empty first cell is checked wherever it stands, with the subtotals of up to three keys. A first or last row needs no label if its sums have six terms |
| `--date-format` did nothing | Nothing checked that it was used, and a pattern needed a day | One that serves no column is refused. A month or a quarter is its first day, as on the nodes |

`LoadCopyTest` exports every type and loads it back. That also needed: dates written in their field's own `format`, offsets with seconds, the columns of sub-fields left to the index, and the escapes `\v`, `\000` and `\\N`.

`COPY index (_source)` doubles the backslashes of its JSON, which mostly stays JSON, so `\u00fc` was loaded as six characters. A file that is JSON with its escapes undone too is asked about, and `--backslashes` undoes them.

**Not chosen.** To ask about any row that is the sum of two others: the ids 1, 2 and 3 are such rows.

**Tests.** `LoadCopyTest`; in `DataFileTest`, `anArrayIsReadAsCopyWritesIt`, `aDateFormatThatServesNoColumnIsRefused` and the totals of `anAmbiguityIsNamedWithTheOptionThatSettlesIt`. The scripts `load_makes_one_element_of_an_array.py` and `load_takes_a_total_or_ignores_a_date_format.py`.

**Cost.** A few more files need `--no-totals` or `--type`.

**Left.** An export whose bytes fit two readings is still asked about, such as a column whose numbers all have three places. A total of two or three rows in one column, under a label of its own, is taken for a row.
