# Run by ToolsTest, which loads the data and sets PGHOST and PGPORT.
import os

import pyodbc

JOIN = """SELECT p.name, p.price, m.country FROM parts p JOIN makers m ON p.maker = m.maker
          WHERE m.country = ? AND p.n < ? ORDER BY p.n"""
ADDRESS = "Driver={{PostgreSQL Unicode}};Server={PGHOST};Port={PGPORT};Uid={PGUSER};Database={PGDATABASE};".format(
    **os.environ
)

for options in ["", "UseDeclareFetch=1;Fetch=700"]:
    for autocommit in [False, True]:
        connection = pyodbc.connect(ADDRESS + options, autocommit=autocommit)
        cursor = connection.cursor()
        assert {"parts", "makers"} <= {row.table_name for row in cursor.tables(tableType="TABLE")}
        assert [(row.column_name, row.type_name) for row in cursor.columns("makers")] == [
            ("maker", "text"),
            ("country", "text"),
        ]
        for listing in [cursor.primaryKeys, cursor.foreignKeys, cursor.statistics, cursor.rowIdColumns]:
            listing("parts").fetchall()
        cursor.procedures().fetchall()
        assert cursor.getTypeInfo().fetchall()
        assert [tuple(row) for row in cursor.execute(JOIN, "DE", 3)] == [("part 0", 0.5, "DE"), ("part 2", 2.5, "DE")]
        try:
            cursor.execute("SELECT nme FROM parts")
            raise AssertionError("a misspelt column was accepted")
        except pyodbc.ProgrammingError:
            # In a transaction, the driver has gone back to a savepoint of its own.
            assert len({row.n for row in cursor.execute("SELECT n FROM parts")}) == 5000
        connection.close()

print("ok")
