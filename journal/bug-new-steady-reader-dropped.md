# A client that read steadily lost its reply

**How it showed.** The memory fuzzer of the [refused work](refused-work.md) once lost the reply to a bulk whose writes had been applied.

**Cause.** A client counted as slow once its request had waited a second for it in all, which a long reply can however fast it is read. A slow client is dropped when another needs its memory.

**Fix.** Each megabyte of a reply takes a second off that time.

**Test.** `HttpProtocolTest.aClientThatReadsSteadilyKeepsItsReplyHoweverLong`, on a clock that the test moves, failed with that turned off.

**Cost.** A client that reads a megabyte a second keeps its memory to the end, and others may get 429 meanwhile.
