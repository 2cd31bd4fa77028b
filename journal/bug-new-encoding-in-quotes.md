# asyncpg could not connect

**How it showed.** A tester of the clients found it (`repro/asyncpg_cannot_connect.py`). That driver asks for the `client_encoding` `'utf-8'`, with the quotes, and got 0A000.

**Cause.** PostgreSQL ignores punctuation in an encoding's name, and we allowed only one hyphen.

**Fix.** Punctuation around and within the name is taken. `SessionTest.punctuationInTheNameOfAnEncoding…` failed before. It costs nothing.
