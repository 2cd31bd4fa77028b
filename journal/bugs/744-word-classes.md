# A pattern with many `\w` took seconds to compile, under no timeout (744)

**Found by** a model's independent test of the clients.

**How it showed.** A pattern for a UUID, with 32 `\w`, took 14 to 21 s on 2,000 rows, where 09c368c4 took 0.02 s. One with 450 ran for minutes after its timeout (`word_classes_outlast_their_timeout.py`).

**The cause.** Each `\w` was written out as some 750 ranges of Unicode. RE2/J copies the rest of the pattern for each member of a class, so compiling is quadratic, and a pattern is compiled for each batch.

**The fix.** A pattern with a large class gets a `RegexAlphabet`: the characters outside ASCII are parted into those that its items cannot tell apart, and each part gets one code. The pattern and the text are both written in codes, so `\w` is three members. A code has as many chars as its characters, so places stay, and groups are cut from the original text.

**What was considered.**

- RE2's own classes follow Unicode 6.0, and would need long lists of differences.
- One character of each part as its code leaves a class in as many pieces as the pattern has literals. Numbering the parts by their kind keeps each named class together.
- A cache of compiled patterns would leave the first compilation as slow, and as unstoppable.

**Tests.** `RegexAlphabetTest` bounds the allocation for the worst patterns of 1,000 characters that were thought of, and tries every code point against four patterns.

**Cost.** Under such a pattern, a text that is not ASCII is copied once, with a binary search for each such character.
