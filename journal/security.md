# Security

## The problem

Anyone who could reach a port could do anything, and a node only warned of it. Loopback was no safer against a browser: the HTTP port
read JSON whatever its content type, and answered to any `Host`. [docs/operating/security.md](../docs/operating/security.md) says what there is now.
The rejected options below were weighed and not built.

## Decisions

**Rights in SQL are a filter on the catalog.** A check of a plan's indices would give a friendlier error, 42501. But it comes after
binding, whose errors tell which columns exist, and it would be needed again for cached plans, prepared statements and catalog tables.
Every statement already had to find its indices in the catalog before it ran, in case one had been dropped. So `ReadableCatalog` hides
those that the user may not read, and that old test does the rest, before the engine or a kept answer is reached. The catalog tables
came later and are built from the same view. The price is "does not exist" where "permission denied" would help more.
A node rehearses its peers' queries with every right, but gets them only over mutual TLS and drops the rows.

**A route is for cluster admins unless it says otherwise**, so a forgotten check shuts a door. It runs before the body is read, and again after.

**The first user is in a file, and the others in the metadata.** Health and `accept-metadata-loss` are needed just when there is no
metadata. We did not let the metadata override the file, since a node that had not joined yet would then take the old password.

**One hash serves both protocols**: SCRAM's, at PostgreSQL's 4,096 rounds. Basic would pay that on each request, so a node remembers a
keyed fingerprint of each verifier and password that matched. A new password is a new verifier, so nothing has to be invalidated. In a
loop on a busy machine, a remembered login took 3 to 4 µs and a wrong one 1.2 to 1.8 ms. The keys and proofs are Ongres's library's. We
parse the client's two messages ourselves.

**Between nodes the authority is checked, and the host is not.** Every node may do everything, so telling one from another protects
little. Hence the authority must sign for this cluster alone, which is why we make it.

**PostgreSQL's switch to TLS is made in Netty's pipeline**, and not on the connection's thread, whose inbox could already hold clear bytes
that were sent behind the request. PostgreSQL had that bug (CVE-2021-23214).

**Pages are known by `Origin`, `Sec-Fetch-Site` and `Host`.** Demanding a JSON content type would have broken plain `curl -d`, and does
nothing against a name that is pointed at loopback.

**Java's deserialization** was in none of the node's own code, but Ratis is a large library. The launcher gives nodes a filter that
rejects every class.

## What TLS costs

Commit c3a3841, with the JDK's TLS. Three nodes and the generator shared one virtual machine of 4 cores: `bench --profile small --seed 7
--join-rate 100 --write-rate 3000 --connections 100 --warmup 32 --duration 25`, with and without `CUTLINE_SECURITY`. In the order run:

| machine | ports | nodes' cores | join p50, ms | join p99, ms | load, s |
| --- | --- | --- | --- | --- | --- |
| A | clear | 1.67 | 3.6 | 29 | 13.1 |
| A | TLS | 1.74 | 4.0 | 34 | 13.8 |
| A | TLS | 1.57 | 3.5 | 22 | 14.0 |
| A | clear | 1.47 | 3.2 | 26 | 8.9 |
| B | TLS | 2.94 | 15.5 | 310 | 22.4 |
| B | clear | 2.60 | 9.3 | 138 | 15.3 |
| B | clear | 2.02 | 5.0 | 47 | 13.7 |
| B | TLS | 2.75 | 12.2 | 217 | 18.6 |

On A, TLS cost 5% more CPU and 0.3 ms at the median, and two like runs differ by more than that. On B, which was slower and nearly
full, it cost 23%, and latency doubled or worse. These are short runs of young JVMs, so some of it may be compiling. We did not profile
it. One known cost is that `Outlet` cannot write straight to the socket, so each message wakes a network thread.

**The cost on `standard` is not known.** We planned six alternating runs on three machines, restarting the nodes on a timetable. It allowed
30 s from each restart, five runs were not ready by then, in clear as well, and we looked too late to repeat them. The one that ran had TLS, at
300 joins and 10,000 writes a second: p50 16 ms, p99 169 ms, 2.2 of each node's 4 cores, no failure, and nothing to compare it with.

## Tests

`SecurityTest`, `PeerTlsTest`, `WebPagesTest` and `ScramTest` use psql, pgjdbc, curl, Java's HTTP client and a wiretap. We broke the code in
eleven ways, most of them at once, and the test meant for each failed: client certificates, bulk items, the catalog's filter, the SCRAM
proof, channel binding, the remembered password, origins, hosts, a route's default, the refusal to start, and `Outlet` bypassing TLS.

`check --seed 81 --beside transactions,schema --faults kill,partition,pause,kill` found no violation on three secured nodes.

Not tested: the 60 s limit on logging in, a certificate's expiry or renewal, and a hostile page in a real browser (the tests send its
headers by hand).
