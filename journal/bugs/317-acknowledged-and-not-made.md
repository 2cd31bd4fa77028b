# Changes and waits were acknowledged and not made

**Found by** sending one node about 130 requests and statements whose options might be passed over, after [N1](n1-revoke-revokes-nothing.md) and [N8](n8-set-over-http.md) had shown the kind. Nearly all were refused or honoured. These were not:

| request | what happened |
| --- | --- |
| a mapping that disables an object with mapped fields, or makes it `binary` | its fields stayed, and went on refusing documents |
| a mapping that makes a value or a nested field an `object` | nothing |
| health with `wait_for_active_shards=99` | `timed_out` was false at once. The parameter is harmless on writes, and so was allowed everywhere |
| `"explain_cut": "yes"` | taken for false |
| `null` for a fixed setting, which asks for the default (found by reading) | nothing |

**The cause** for mappings: a request is turned into what it adds, so whatever it would take away was never compared with what exists.

**The fix.** Each gets 400. `MappingJsonTest.aChangeThatWouldNotBeMadeIsRefused` and `HttpSqlTest.anOptionThatWouldBePassedOverIsRefused` test that.

**Left as they are.** A field's `meta` beside `array` is not kept. Settings that change no answer take any value, as the manual says. `SET TRANSACTION READ WRITE` is allowed after a query, where PostgreSQL refuses, and it does take effect.
