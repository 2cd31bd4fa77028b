# Fuzzing what reads the network

`bin/fuzz TARGET SECONDS` runs one target under Jazzer 0.30.0, which instruments our Java 25 classes without complaint.
`bin/test` needs no fuzzer: `PastFindsTest` replays the seeds and finds in `acceptance/src/test/resources/fuzz`, in
about 6 s.

An input is a find if it causes an INTERNAL error or an exception without a code, takes 20 s (70 s where there is no
socket), or allocates more than 64 MB on each of three tries. The codecs get 1 MB and 2,000 bytes for each byte.

## The runs

All in one sitting, on a shared machine whose load average reached 120, so the rates say little. Each target had three to
six runs that passed their corpus on, of about 8 to 12 minutes in all. "Edges" is libFuzzer's count of edges reached in our
own classes in the last run. It is not a share of anything, and for the first three it includes starting a node.

| target | what gets the bytes | executions | edges |
| --- | --- | ---: | ---: |
| `pg` | a real node, as PostgreSQL messages with correct lengths: text and binary parameters, portals, queries | 639,000 | 8,869 |
| `http` | a real node, as a path and a body: bulk, documents, updates, mappings, settings, SQL, gzip | 213,000 | 8,438 |
| `ports` | a real node's three ports, unframed: greetings, lengths, headers, chunks, frames between nodes | 145,000 | 6,296 |
| `codecs` | the frame header, and the codec of every request and reply between nodes | 2,993,000 | 1,263 |
| `values` | the document parser, and the text parser of every SQL type | 7,310,000 | 519 |
| `sql` | lexer, parser, binder and planner, seeded with the differential tests' statements | 570,000 | 5,688 |

`codecs` and `values` had stopped finding edges. The other four had not, so longer runs are worth having.

## Finds

Two came from the fuzzer.

1. **A timestamp followed by blanks** (`sql`, and then `values`). The pattern had four optional runs of blanks in a row
   and tried every way to share the blanks among them: 128 characters cost 250 to 300 ms of CPU, and now under 1 ms. It
   showed as gigabytes allocated, which I take to be Jazzer's hooks on patterns. Without them it is only slow, and no test
   asserts speed, so `bin/test` replays this input but only `bin/fuzz` would fail on it.
2. **`1e9999999999999` in a JSON body** (`http`) was an INTERNAL error, since Jackson throws an unchecked exception for
   it. It is now a 400.

Three came from reading the code around the targets. The fuzzer had not reached them.

3. **An ISO interval with long fields**, `P111…Y111…M…x`. Each field's digits could be split in many ways, and the ways
   multiply: 52 characters cost 66 ms, 66 cost 0.5 s, 80 cost 2.5 s, and 256 are allowed. Any client that could send a
   query could hold a core in this way. The corpus has one of 248 characters.
4. **A duration setting** had the same flaw for trailing blanks, but only quadratic. Fixed, not measured, and with no test.
5. **Nested lists between nodes.** A length was checked against the bytes left, but each level could claim them all, up
   to 1,200 levels. Lists now start small and grow. The test is in `CodecTest`.

A later run of `http`, of 16,600 inputs, found that a `date_histogram` with `extended_bounds` of a thousand years allocates 265 MB under the fuzzer's hooks. By reading, the limit of 65,535 buckets bounds it. It was not traced, or changed.
`sql` then passed 47,700 inputs.

## What went wrong

- **The judge was blind at first.** A node logs every INTERNAL error, so the targets watch its log, and I matched a logger
  name that our format shortens. I learned it by planting two bugs: a negative length let through in a PostgreSQL
  message, and a bad percent escape. `http` caught its own by the reply, in 934 executions. `pg` hit its own again and
  again and reported nothing. Once fixed it reported it in 125. The earlier runs' logs were kept, and hold no error. A
  test now plants a line in the log.
- SQL first went through the node's socket, at 130 to 210 executions a second. Called directly, and on a quieter machine,
  it reached 1,370.
- An unknown column with a long name seemed to allocate 68 MB. It was Jazzer's hook on each comparison in the spelling
  hint: with that class left uninstrumented the same input passes.

## Not covered

- Inputs are at most 4 KB. Deep and large SQL is in `HostileInputTest`.
- `http` reaches no template, named cut, snapshot, user or `/_aliases`.
- The node runs without security, so TLS, SCRAM and Basic are not fuzzed.
- A codec may refuse bytes with any runtime exception. A damaged request from a peer fails that call as INTERNAL, with a
  warning, and `ports` does not count it. What a handler does with a well-formed but senseless request is not fuzzed:
  peers are trusted. `codecs` has no real messages as seeds, so it is unlikely to have reached deep into plans.
- A plan is cached, so a statement that allocates too much only while it is first planned passes on the second try.
- `ports` cannot tell a hang from a node that rightly waits for more bytes. It only checks that the node still answers.
