# Letters and their case

**The problem.** `name ILIKE '%öztürk%'` found none of 1,847 suppliers, and `upper('Müller')` was `MüLLER`. That is PostgreSQL's `C` collation, but no BI tool's search box expects it.

**What we chose.** PostgreSQL 17's `C.UTF-8`: the order of code points, so no index, numbering or sort changes, and Unicode's simple mappings and classes. It decides `lower`, `upper`, `initcap`, `ILIKE`, and the classes and case of regular expressions.

| question | options | chosen |
| --- | --- | --- |
| Whose tables | The JDK's are free, but JDK 25 has Unicode 16 and the next has 17, so two nodes could tear an answer. Lucene's lower case is the JDK's | ICU 74, the last with PostgreSQL 17's Unicode 15.1. It adds 14 MB |
| How a worker knows | Each node's own wire level would tear the queries that run as it rises. New operators would be fifteen | A last argument, as for the time zone. It is given from level 9 on, and older plans are made again |
| Case in regular expressions | RE2 folds whole orbits, so `k` matches the Kelvin sign, and its classes are ASCII or of an old Unicode | Each class and letter is spelled out as ranges. That replaced three special cases |
| `COLLATE "C"` | It had been ignored, which would now be wrong. To follow it through subqueries needs a collation on every column | It counts on a call's own operand. A later call that it might reach is refused |

A search's `case_insensitive` stays ASCII, as in OpenSearch.

**Evidence.** The differential tests run PostgreSQL 15 with the C library's `C.UTF-8`, which differs from 17's only in rare characters, such as U+0085. Apart from them, every code point was put through the three functions and every class, here and on PostgreSQL 17.

**Two other differences** were closed with it. The edge of a `RANGE` frame never moves back in PostgreSQL, though a month before 31 March, 01:00 is earlier than a month before 30 March, 23:00; it no longer does here.
And in `WITH RECURSIVE`, the name of a later query was taken for an index of that name. It is refused.
