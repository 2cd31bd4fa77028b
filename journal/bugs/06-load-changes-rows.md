# Bug 6: loading a file changed values and dropped rows

Found by the outside check of f5f98ea.

**How it showed.** `repro/fixed/load_alters_or_drops_rows.py`. `1234567890123456789.00` in a `long` became `…800`, a fraction was rounded into a
`long`, and the NULL rows of a one-column CSV file vanished. With `--id`, a row that differed from another in its 16th digit counted as there
already. The exit code was 0 each time.

**Cause.** The tool parsed every number with a point into a double, and wrote that out again. It skipped each blank line, which is how `COPY`
writes a row whose only cell is NULL.

**Fix.** A number in a cell goes to the index as it was spelled, and the index takes or refuses it. Sources are compared with decimal numbers. A blank line is a row
if the header has one column.

**Test.** `LoadTest`: `noNumberIsChangedOnItsWay`, `theNullRowsOfOneColumnAreRows` and `rowsOfOneIdThatDifferInTheirLastDigitAreNotTheSame`. Each failed
without the fix.

**Cost.** A one-column file that ends in a spare blank line now gets a NULL row for it, as in PostgreSQL. With `--id`, each CSV row is parsed once more.

**Attacked.** Files with numbers too long for a `long`, two objects on a line, repeated keys, quoted line breaks and ids that differ only in spelling were loaded
on three nodes. Each row was kept as spelled or refused aloud. A guessed `double` column rounds a long number, and a `date` drops microseconds, though `_source` keeps both.
