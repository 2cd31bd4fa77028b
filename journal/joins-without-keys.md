# Joins that lost their key to a function or a subquery

**The problem.** A join to `unnest` of 500 constants took 99 s, and 54 ms with the function written first. A function in `FROM` was run on all that stood to its left,
and a subquery in a condition was joined to the product of both sides. Either way the join was on TRUE.

| change | the shape that it mends |
| --- | --- |
| A function that reads no table before it is a table like any other | `orders JOIN unnest($1) u (k) USING (k)` |
| `Product.around` runs a function on the tables that it reads, if only its results tie them to the rest | `FROM a, b, unnest(a.tags) t WHERE b.k = t` |
| An array that only the function reads is dropped after it | 70,000 elements of one array on the build side each kept the whole array. It timed out even with the right join |
| `SubqueryKeys` joins a subquery to the one table that it reads | `a.k = CASE WHEN b.k IN (query) ...`, in inner, left and full joins |

Ten such statements at the end of `large.sql` were run on one node. Each passed a timeout of 10 s at 2b570f3.

Always expanding first was rejected on paper: the rows would multiply before a selective join, and `WHERE` is not yet known when `FROM` is bound. So the choice is made where
conditions are pushed down. Likewise a correlated subquery stays above a join that already has a key, since that join may spare it most rows.

**Still every pair:** a subquery that reads both sides, as `a.k IN (SELECT ... WHERE x = b.k)` does, and one that can fail while another condition on both sides might guard it.
PostgreSQL also passed 10 s on those.
