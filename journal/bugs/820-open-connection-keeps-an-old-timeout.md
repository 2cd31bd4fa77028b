# An open connection kept its role's old timeout (820)

Found by a model's independent test of clients, with `open_connection_keeps_its_roles_old_timeout.py`.

**How it showed.** An admin raised a role's `statement_timeout`, and a pool's connections went on getting 57014.

**The cause.** The login copied the role's limit into the session, where it passed for the client's own wish.

**The fix.** Nothing is copied. A session with no value of its own has the role's present limit, and `RESET` takes its own away.

**Test.** `SettingsTest.aSessionWithNoTimeoutOfItsOwnFollowsItsRole`.
