# A secured SQL port took no login (373)

Found by a model's independent test, when the control of an attempt on another fix failed. No release had it.

**The cause.** [N12's fix](n12-zero-byte-in-text.md) made the one writer of text refuse a zero byte. The offer of SCRAM mechanisms has such bytes between its names, and went through that writer.
The fix had been tried only on open clusters, which send no offer.

**The fix.** The steps of a login are written by `Bytes.raw`, since they are no text to the protocol (79faffc7).

**The test.** `repro/fixed/secured_sql_port_refuses_every_login.py` failed before. Any test that logs in to a secured SQL port covers it too.
