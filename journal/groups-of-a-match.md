# What the groups of a regular expression capture

**The problem.** The `regexp_` functions run on RE2, in its mode that finds the longest match, as PostgreSQL does. That was taken to settle the groups too. It does not:
of 6,000 random calls of `regexp_match`, 282 gave other groups than PostgreSQL 15, with no error. For `(a|ab)(.*)` in `abc` RE2 takes the first alternative that works, and PostgreSQL the longest.

| option | against |
| --- | --- |
| Refuse groups in any pattern with an alternative or a repeated group | refuses `^(?:https?://)?(?:www\.)?([^/]+)` |
| Refuse only matches that can be shared out in two ways | that pattern's can |
| A matcher of our own | large, and RE2's linear time is why it was chosen |
| **Let RE2 find the match, and share it out by PostgreSQL's rules** (`RegexGroups`) | some more matches for each part of the pattern |

Only the last was built. It runs only when a group is asked for, and never for a flat pattern, such as `(\w+)@(.*)`: where only single characters repeat, the greedy choice is also the longest for each part.
A repeated group takes time quadratic in the match, which spends `Effort`. The parts are charged as they are compiled. None of this was timed. A lazy pattern that is not flat is refused, since RE2's choice need not be the shortest there.

Two of PostgreSQL's rules surprise. `(x)+` is read as `x*(x)`, so `([ab]+)+` captures the last `b` of `bbb`, and `([ab]+)*` all three. A group that took no part in the last repetition is NULL.

**Evidence.** Of 20,000 random calls, with counts, anchors and lazy quantifiers, 13,300 agreed with PostgreSQL, 6,700 were refused, and none differed. `TemplatesAndPatternsTest` keeps some.
