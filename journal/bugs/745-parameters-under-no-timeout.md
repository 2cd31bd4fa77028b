# Parameters were read under no timeout, and a dozen of `jsonb` hung a node (745)

**Found by** a model's independent test of the clients.

**How it showed.** 18 connections each bound a `jsonb` of 1.6 MB, with one long key and many short ones. None had an answer 10 s into a timeout of 2 s, and health then got none either (`jsonb_parameter_hangs_node.py`, also with `http`).

**The cause.** Parameters were read on the connection's virtual thread under no checkpoint, so nothing stopped them or made them yield their carrier. Each comparison of two keys counted the bytes of both.

**The fix.**

- `PgConnection` binds one checkpoint around every message. It looks for a cancel and at the session's and the role's timeouts, and yields. `SqlEndpoint` binds the request's around all that it prepares. So the lexer, and any later type of parameter, are covered.
- The time of a Bind counts towards its statement's timeout, as does that of the arguments of `EXECUTE`.
- Both protocols read a parameter through `DigitCount.read`, which charges the reading first, and then what the value takes beyond its text.
- A key's length is counted once.

**Tests.** `PgProtocolTest.parametersAreReadUnderTheTimeoutAndCharged`, `HttpProtocolTest.parametersAreReadUnderTheTimeout`, `EveryInputTest` and `EveryTypeTest`.

**Cost.** A look at the clock for each message. While it is read, a `jsonb` parameter is charged 48 bytes for each of its own, as its cast is.
