# Client connections: a thread each, on top of Netty

## The problem
Both ports need the same four things: replies in the order of the requests, a slow reader that holds bounded memory,
a query that stops when its client leaves, and 900 connections at little cost. The session API blocks.

## Options
Only the last was built; the first two were ruled out on paper.

- **Netty handlers throughout.** Ordering, 100-continue, skipping to Sync and back-pressure each become a state machine,
  and the blocking calls need another thread anyway.
- **Blocking sockets.** Simplest, but a thread that waits for rows is not reading, so it does not notice that its client
  has gone. That needs a second thread for each connection, and an HTTP parser of our own.
- **Netty moves bytes, and a thread for each connection runs a plain loop** (`net.Client`). Pipelined replies are in order
  because the loop is. Back-pressure is one line: a send waits for the send before it. The price is two hand-offs between
  threads for each request, which has not been measured.

HTTP connections get platform threads and SQL connections virtual ones. The first draft had virtual threads for both. They
are never preempted, so busy queries could have held up bulk writes that shared their carriers.
An HTTP connection that has had to wait for its thread [now shares it](bugs/43-floods-of-writes.md), between requests.

Would busy queries starve other SQL connections in the same way? On a node told that it has two processors, with six
three-way cross joins running, 20 runs of `SELECT 1` took 1 to 11 ms and 10 small counts 3 to 19 ms (the machine was heavily
loaded besides). The engine yields as it works. Platform threads for SQL have not been compared under the benchmark;
it is one argument in `Node.serve`.

A session hears a cancel only while one of its calls is blocked, so a single cancel can fall between two calls. For a
client that has gone, the cancel is therefore repeated every 100 ms until the connection's thread ends.

With the wait in `send` removed, the slow-reader test filled 3 GB of direct memory and the JVM running it died.

## Encoding rows
`TextFormat` defines every text form, but boxes each value and makes a string. `TextValues` writes integers, timestamps and
short doubles straight into the buffer, and a seeded test holds it equal to `TextFormat`. For rows of three strings, a
bigint, a double and a timestamp, in thread CPU time on a busy machine:

| | ns a row, last two of four rounds |
| --- | --- |
| through `TextFormat` | 412, 312 |
| direct | 132, 131 |

Three million rows a second on one connection allows 333 ns a row for everything, so the direct path stays. A whole node
spent 1.9 CPU-seconds on sending 4 million five-column rows of a cross join to psql, once warm.

## A bulk line that names no action
A bad item should fail alone, and does wherever its action can be read, even if the rest of that line is broken. But after a
line that names no action, nothing says whether the next line is a source or an action, and a source such as
`{"delete": {"_id": "7"}}` taken for an action would delete a document. That one case refuses the whole request with 400,
before anything is applied.
