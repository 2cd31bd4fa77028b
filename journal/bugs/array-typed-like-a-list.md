# `= ANY (ARRAY[…])` was typed like `IN`

**How it showed.** An independent check of the fix for parameters' types found it, and f5f98ea has it too (`repro/fixed/any_array_is_typed_like_in.py`). With items of mixed types, such as `at = ANY (ARRAY[DATE '2024-01-01', '2024-01-02 12:00'])`, other rows matched than in PostgreSQL.

**The cause.** The parser made a list after `IN` of the array, and such a list is typed together with its operand. PostgreSQL gives an array's items one type first.

**The fix.** The binder does so too. An array of rows, whose NULLs PostgreSQL compares differently, gets 0A000.

**The test.** The last cases of `types.sql` fail without the fix.

**The cost.** `id = ANY (ARRAY['1'])` on a number now fails with 42883, as in PostgreSQL. So does such an array of parameters that were given no type.

The same check then found that the fix forgot that an item was a `varchar` parameter, beside which a `char(n)` ignores padding. That now gets 0A000. `repro/fixed/char_parameter_misses_varchar_array.py` failed before.

**Attacked.** About 1,800 statements with arrays of literals, columns and parameters went to two nodes and to PostgreSQL 15, in UTC, before and after that change, and none gave other rows. Most arrays with a parameter that is declared `real`, `char` or `name` now get 0A000,
such as `r = ANY (ARRAY[$1, $2])` with two of `real`, which bcb5404 answered rightly. The same list after `IN` is still answered.
