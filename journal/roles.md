# Roles, their limits, the audit log and monitoring

## The problem

With 900 analysts, rights were set one user at a time, any user could `SET statement_timeout = 0`, and nothing recorded who had done what. Prometheus
needed the right to read every index, no metric covered health, disk or failed queries, and `promtool check metrics` refused the page.
[security.md](../docs/operating/security.md) and [operations.md](../docs/operating/operations.md) say what there is now. The rejected options below were weighed and not built.

## Limits

**Each limit lowers a bound that was there.** Time is the statement's one timer, memory is the query's account in the pool, and concurrent queries are
a count of `Admission`'s tickets.

**The role's time is a deadline, not a setting.** Clamping `statement_timeout` looked enough. But that timer starts again at each `FETCH`, and between fetches
the query works on under `cutline.idle_cursor_timeout`, which a user may set to nothing. So the role's limit runs from the statement's arrival, whatever the timer is
told. The price is that a tool which leaves a cursor open finds it ended. A `SET` above the limit is accepted, since `backup` and many drivers send one, and `SHOW` tells the truth.

**Memory travels with each scan's request.** We first put the limit in the fragment, but a worker opens the account before it decodes that, and a relay never
decodes it. Pages shrink with the limit too, or a few ordinary pages of 8 MB would fill a small account before the query had done anything.

**Concurrent queries are counted for each user on each node.** A count for the cluster needs a message before each query, or leases that are wrong just when a node
dies, and a light query takes 3 ms. One count for a whole role would let one analyst shut out the other 899. A query over the limit is refused and not queued, since a queue for each user would be a second throttle.

**The strictest of a user's roles wins**, so that granting a role for its rights can never lift a limit.

## Roles

SQL's `GRANT` adds to what is there, so it is logged as that addition. Reading a role, changing it and writing it back would have needed no new
command, but could undo a `REVOKE` that another admin made meanwhile. REST and SQL make the same `AccessChange`s. A user's rights and limits are worked out once for each version of the metadata.

**An older node cannot skip roles.** It would stop at the log entry, and one that ignored them would ignore limits too. So the first role is refused
until every node has the [wire level](rolling-upgrade.md) that knows roles. That replaced a flag for roles alone, which a node that was down could not show.
Plain changes to users still go as the old commands. The limit on memory and the bound on listings are fields that an old node skips.

## Recent queries and the audit log

A node at 100 queries a second would forget a failure in five seconds if it kept its last 500. So slow and failed queries have a list of their own. For the
same reason the audit log is three files: a stranger can write to `access.log` as fast as he can connect.

Passwords reach a log by accident, so we looked for the accidents: one typed as the user's name, one that a JSON parser quotes in its error, and a `CREATE USER` that a
missing semicolon has made part of a query. Unknown names, and the bodies and errors of failed changes, are left out, and `Token.spell` hides the string after the word `password`.

A full disk loses lines and does not refuse requests. The other choice would stop the admin who has come to free space.

## Monitoring

`monitor` is the least right on an index, so the checks that existed cover it. It does not show other users' queries, since their constants are data, and the aim was a
password that is harmless in Prometheus's configuration.

Health asks every node, so if each node reported it a round of scrapes would cost the square of their number. Only the leader would do, but then red would show as silence. The voters report it.

Readiness asks for a fresh cut of any index and not of all. A group without a majority stales its index on every node at once, and a balancer would then have no node left for the healthy indices.

## What was measured

All on three nodes that shared three cores of a busy machine with their client, with the benchmark's `small` data, and once each.

**Cost.** pgbench sent one small join 54,278 times, over TLS, as a member of a role with all three limits. The coordinator used 0.67 ms of CPU for each. The look-ups of rights and limits, the count
in `Admission` and all of `Activity.end` had 100 of async-profiler's 6,893 samples: about 10 µs a query, half of it in `Activity.end`. We did not measure `cutline.audit=statements`, which adds a write to a file.

**Small accounts.** Under a role's 4mb, six of eight queries gave the admin's answer, among them a self-join of 200,000 rows. A window over those rows needed 8mb, and a sort of
the whole join with its descriptions 16mb. Below that they failed and named the role. We had guessed that whatever spills would run in 4mb.

**Two builds.** We founded a cluster with 48d38fed and replaced one node. Roles and the `monitor` right were refused, naming the other two. A plain user could be made, joins ran from
either side, `pg_stat_activity` had no gap, and `cutline.recent_queries` had a row for each old node. With all three replaced, roles worked and outlasted a restart. This was done by hand.

## Tests

`OperatingTest` uses psql, pgjdbc, HTTP and promtool on three secured nodes. We planted a bug for each of its ten cases and for the three unit tests, and each failed. Two
of the first bugs went unnoticed and were replaced. One was in a check that the asking node had already made. The other let a cursor's query work on past its deadline until the next
fetch, which then failed: **no test shows that the work stops at the deadline itself**. Also not tested: the memory limit through relays and in partitioned joins,
readiness with a lease but stale cuts, and the alerts against a running Prometheus.

## Under the later rules for users

Roles were written beside three fixes for users, and git joined them without a conflict. Each fix had to be extended by hand.

| rule | what roles lacked | now |
| --- | --- | --- |
| [A change is judged when it is applied](bugs/17-held-requests.md) | `ChangeAccess` named no author, and an author's roles did not count | It has one, with its roles' rights. The two older commands replay through it |
| [No node goes by old users](bugs/18-users-on-a-cut-off-node.md) | `REVOKE` was acknowledged at once, and a node that learned users from its peers kept its old roles | `Directory` waits, for REST and SQL alike, and roles travel with users |
| A request is judged again after its body | The second judgement would have dropped the audit trail, and refused `/_ready` | Both go through `Trail` |

2b570f3 also charged a bulk for the copies of its documents. That was left out: it halves the largest bulk that a node takes, to 50 MB with a heap of 1 GB, and the
[admission of floods](bugs/43-floods-of-writes.md) was tuned without it. The copies lie in the heap's allowance outside the pool.

## The fine print at 10d010e9

Each node writes what passes through it to `audit/` in its data folder, one line of JSON for each event. Collect the files of all nodes.

```json
{"time":"2027-01-05T07:00:00.123456Z","node":"a","event":"denied","user":"ana","protocol":"http","address":"10.0.0.9:51234","request":"DELETE /orders","right":"admin","index":"orders"}
```

| file | `event` | has |
| --- | --- | --- |
| `access.log` | `login` | nothing more. Over HTTP there is one for each connection, not each request |
| | `login_failed` | the `reason`. A name that is nobody's is left out, since it may be a mistyped password |
| | `denied` | the `right` and the `index`, also where SQL said that it does not exist. Ten at most for one request. For a stranger, the `reason` |
| `changes.log` | `change` | for users, roles, indices, mappings, aliases, settings and nodes: the `request`, its `status` and, if it succeeded and is under 16 KB, its `body`. Or the `sql` and its `sqlstate` |
| `statements.log` | `statement` | only with `-Dcutline.audit=statements`: each query as it ends, with its constants but not its bound parameters |

Passwords are written as `***`. Line breaks, control characters and all that is not ASCII are escaped, and a text is cut after about 4,000 characters. A file is rotated at
`cutline.audit_file_size`, to `.1` and on to `.9`. Each rotates by itself, so a flood of wrong passwords pushes out no change.
A user who sends a million changes can, even if they fail, so copy the files away as they grow.

A line is written after its event and is not synced, so a crash can lose the last. If one cannot be written the request still succeeds, and
`cutline_audit_lines_lost_total` rises. Writes of documents, and the fields that those add to a dynamic mapping, are not logged.
