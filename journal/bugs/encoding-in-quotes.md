# asyncpg could not connect

**How it showed.** An independent check of the clients found it (`repro/fixed/asyncpg_cannot_connect.py`). That driver asks for the `client_encoding` `'utf-8'`, with the quotes, and got 0A000.

**Cause.** PostgreSQL ignores punctuation in an encoding's name, and we allowed only one hyphen.

**Fix.** Punctuation around and within the name is taken. `SessionTest.punctuationInTheNameOfAnEncoding…` failed before. It costs nothing.

**Attacked.** Debian's asyncpg connected, and 8 of 12 uses gave what PostgreSQL 15 gives, with binary parameters and a cursor among them. The other four got 0A000: two array parameters, a nested transaction (`SAVEPOINT`), and **asyncpg's pool, which sends `CLOSE ALL` when it takes a connection back**.
Of 11 ways to set the encoding, none that worked on fda76153 fails now. `'u-t-f-8'`, which PostgreSQL takes, is still refused.
