# A `real` or `char(n)` parameter was taken for a double or a text

**How it showed.** With `setFloat(4.8f)`, `rating >= $1::numeric` missed the row with 4.8. With `'DE '` as a `char(n)`, `country = $1` missed `'DE'`. Found by an independent check of the clients.

**Cause.** The protocol turned each declared type into one of ours, and the binder never heard of it. A long `name` and a negative `oid` were taken as they came, too.

**Fix.** The declared type goes with the parameter's token, and so is part of the plan's key. There is no new SQL type. [`Conversions`](../../sql/src/main/java/io/cutline/sql/bind/Conversions.java) lists the uses in which PostgreSQL converts the value at once, and every other use gets 0A000. An `oid` is one as after a cast. A `real`'s text is rounded once, not twice.

**Tests.** 24 of the 37 cases of `DeclaredTypesTest` failed before, and so did `repro/fixed/real_and_char_parameters_give_other_answers.py`. About 5,700 generated uses were compared with PostgreSQL 15 once, and none gave other rows. Three differ in whether they fail, such as `NULL IN ($1, text_field)` with an `oid`, which gets 42883 here.

**Cost.** Some uses that were right for most values are now refused, such as `coalesce($1, country)` with a `char(n)`. A cast to `text` or `float8` gets round that. No format or protocol changed.

## Four small ones, from the same check

| what | cause and fix | test that failed before |
| --- | --- | --- |
| `U&"a"` was read as `u & "a"` | The lexer knew only `U&'a'`. Both get 0A000 | `names.sql` |
| `1e23` and `5e-324` had other digits | The JDK may give a number half way to the next double, and gives at least two digits. Doubles from 2^53 up and below 1e-320 now take a slower, exact way | `numbers.sql` |
| `right(x, -2147483648)` was empty | PostgreSQL's negation overflows, and it gives all of `x`. So do we | `text.sql` |
| A cancel between two fetches ended the cursor | The suspended cursor stayed the one to cancel, and a connection counted as busy after a Flush | `SessionTest`, `PgProtocolTest` |

`repro/fixed/small_sql_differences_that_clients_meet.py` shows three of them.

**Attacked.** About 21,000 random statements with such parameters, and 18,000 doubles, went to two nodes and to PostgreSQL 15 through libpq. Only [`= ANY (ARRAY[…])`](array-typed-like-a-list.md) gave other rows. Of ordinary uses, `coalesce($1, 0)` and
`integer_field IN ($1, $2)` with a `real` are refused. In 13 orders of Execute, Flush and cancel, a cancel was lost only among pipelined fetches with a Flush between them, where PostgreSQL loses it too. pgjdbc and node-postgres were not run.
