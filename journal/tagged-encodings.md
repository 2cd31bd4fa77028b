# Tagged encodings

## The problem

Codecs are derived from records, and they wrote an enum constant or a case of a sealed type as its place in the source. A comment said
to raise the version whenever a message changed shape. An outside review read the history and found that 46900b8 had shifted 32 operators, so
that one build's `LOWER` was the other's `LENGTH`, with the version still 3. Two such builds accept each other and compute different things.
Nobody had thought of adding an operator as a change of protocol, and nothing made them.

We searched for other ways in which the source reached the bytes, and found four. Vectors wrote their type's ordinal by hand. Error codes were
written by name in the metadata's checkpoint and in the `RAISE` operator, and so were column types in Lucene's commit data. The key by which relays
pace a fragment hashed class names. All use tags now, and Error Prone's `EnumOrdinal` check is on again.

## What we do

[How to make a change](../docs/internals/encoding.md) is in the docs. In short:

- Each constant and case has a `@Tag`. An unknown tag is an error that names the type and the tag.
- A record's original fields stay positional, after one byte that counts them. Fields that it gains are tagged, carry their length, and are left out
  when empty.
- **An older reader refuses an added field unless its writer marked it skippable.** Protocol Buffers skips every unknown field. But a node that skipped a
  fragment's time zone, or a write's condition, would give a wrong answer without a word, which is the fault that we are mending. As an empty field
  is not written, two builds still work together until someone uses the new feature.
- A test compares every encoded type with `docs/internals/schema.txt`. It finds the types by reading the bytecode for class literals that reach `Codec.of`,
  since a list kept by hand is one more thing to forget.
- The wire and disk versions are 4. The `Hello` and `Refused` frames keep their old bytes by hand-written codecs. With the new record header, the
  older build could not have read the version, and would have hung up without a reason.

## Options

Only the chosen one was built. The rest were settled by argument.

| option | why not |
| --- | --- |
| Protocol Buffers | A second set of types for the plans, expressions and messages, with code to convert each, and no exhaustive `switch`. It also skips what it must not. |
| Names on the wire, or their hashes | A rename would change the format, and a name costs more than most values do. |
| A tag on every field | A byte or more for each field of each write, and an annotation on each. It buys the freedom to reorder fields, which the schema test can simply forbid. |
| A length before every record | The length is known only afterwards, so a large batch would be measured first or moved once for each level of nesting. Only added fields need one. |
| Tags read from the schema file at run time | No annotations, but a constant's number could not be seen beside it, and a rename would break the running product and not only a test. |
| Refuse any peer whose schema has another hash | Safe, but every new operator would need a full stop, and it does nothing for disks. |
| Read format 3 | Its logs do not say which of the builds that called themselves 3 wrote them. A backup carries the indices across. |

## What it costs

One encoding and one decoding, the best of 25 rounds, in three alternating runs. The machine was busy with other work, so this shows only that nothing
large changed.

| | bytes before | after | µs before | after |
| --- | --- | --- | --- | --- |
| 500 writes of 200 bytes | 105,892 | 106,393 | 77, 83, 86 | 79, 81, 85 |
| a filter of 20 comparisons | 274 | 335 | 3.9, 3.8, 3.8 | 4.2, 3.9, 3.8 |

## What the real builds showed

`OlderBuildTest` builds c8af770 from the history and runs it beside this build. A folder that it made is also checked in, for clones without history.

The old transport did refuse another version with a good reason, but discovery threw the reason away, and neither node logged it. All that
an operator saw was a seed that did not answer. Now the refusing node logs it, and the waiting node gives the reason for each silent seed.
A node of c8af770 still says only that the seed does not answer: the reason is in the newer node's log.

## Limits

- The schema does not see inside hand-written codecs. Golden bytes pin those of vectors and the handshake, but not those of cursors, packed values and
  Bloom filters, which never reach a disk.
- It checks shapes, not meanings. An operator that keeps its tag and changes its result needs a new tag, and only a reviewer can see that.
- A log entry with a tag that a copy does not know cannot be applied there. [Wire levels](rolling-upgrade.md) came later, and keep a new feature off until
  every node has it.
