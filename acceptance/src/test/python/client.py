# Run by OutsideClientsTest, which loads the data and sets PGHOST and PGPORT.
from datetime import datetime, timezone

import psycopg

JOIN = """SELECT p.name, p.price, p.added, p.active, m.country
          FROM parts p JOIN makers m USING (maker) WHERE m.country = %s AND p.n < %s AND p.added > %s ORDER BY p.n"""

with psycopg.connect() as connection:
    # The driver prepares a statement at its sixth run.
    for run in range(16):
        rows = connection.execute(JOIN, ["DE", 2 * run + 1, datetime(2020, 1, 1)], binary=run % 2 == 1).fetchall()
        assert len(rows) == run + 1, rows
        assert rows[0] == ("part 0", 0.5, datetime(2024, 1, 1, 0, 0, 0, 250000, timezone.utc), True, "DE"), rows[0]

    try:
        connection.execute("SELECT nme FROM parts")
        raise AssertionError("a misspelt column was accepted")
    except psycopg.errors.UndefinedColumn:
        connection.rollback()

    columns = "SELECT column_name FROM information_schema.columns WHERE table_name = %s ORDER BY ordinal_position"
    assert connection.execute(columns, ["makers"]).fetchall() == [("maker",), ("country",)]
    assert len(set(connection.cursor().stream("SELECT n FROM parts"))) == 5000

    # A named cursor is declared in SQL, and then described as a portal.
    for binary in [False, True]:
        with connection.cursor("named", binary=binary) as cursor:
            cursor.execute("SELECT n, price FROM parts WHERE n = ANY(%s) ORDER BY n", [[7, 8, 9]])
            cursor.scroll(1)
            assert cursor.fetchmany(5) == [(8, 8.5), (9, 9.5)]

print("ok")
