# A subquery read an inner field for an outer table's column

Found by a model's independent test of the SQL of fd08bf64.

**How it showed.** In `object_field_captures_outer_column.py`, `o."supplier.id" = supplier.id` compared the field with itself, so every supplier got the grand total.

**The cause.** `Scope` tried the dotted field in each scope before it looked for the table in the enclosing ones.

**The fix.** It looks for the table's column in all scopes first.

**The test.** The last four cases of `names.sql`. Each gave other rows than PostgreSQL on fd08bf64.

**The cost.** A statement or saved view that meant the field, beside an outer table of that name with such a column, must now quote it. No format changed.
