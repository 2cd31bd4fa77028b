# A `char(n)[]` parameter kept its padding (822)

Found by a model's independent test of clients, with `padded_array_parameter_finds_nothing.py`, which CI runs.

**How it showed.** With `{"DE ","FR "}`, `country = ANY ($1)` counted 0 where PostgreSQL counts 20.

**The cause.** The rules for `char(n)` knew only a lone parameter.

**The fix.** An element that ends in a blank gets 0A000, since the manual promises `char(n)` only where it becomes text at once. A `name[]` in text is held to the length of a `name` too.
