# Listed SQL failed, or did not end

Found by a model's independent test of the SQL of fd08bf64, with `nested_join_loses_a_key.py` and `listed_sql_that_fails.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| A join of three tables tried 5 billion pairs if a nested table's documents came last | They moved into the scan of their lines, and their equality with the third table stayed above its join | `JoinKeys.narrowed` gives it to the lowest inner join that has its columns |
| `string_agg(… ORDER BY path)` got 0A000 | An aggregate gathers its keys in arrays, which cannot hold arrays | A window ranks the rows by such keys first |
| `>= ALL (SELECT avg(…))` in a recursive term got 0A000 | As a join it needs one round's rows twice | That statement is planned row by row |
| A recursion on the right of `INTERSECT` got 42P19 | It lay on the right of a semi join | It becomes an inner join |
| An open recursion under `NOT EXISTS … LIMIT 1` never ended | It was the join's build side | As for [bug 111](111-sorted-input.md) |
| A new `SELECT *` got "cached plan must not change result type" beside a moving alias | Its columns were fixed at Parse, although the client had not been told them | After Parse and Bind, a portal's description waits for its Execute, and has the columns of its cut |

**The tests.** `LineItemsTest.aJoinKeepsItsKeysWhenTheDocumentsAreWrittenLast`, the last cases of `analytics.sql` and `input-order.sql`, and
`SessionPlansTest.aRunThatIsDescribedAfterItsStartTakesTheColumnsOfItsCut`. Only the script shows the protocol's part of the last.

**The cost, and what is left.** No format changed. An array as an aggregate's key sorts the whole input on one node. A client that describes the statement, and not the portal,
has been told the columns, and still gets the error if the alias then moves.
