# Run by ToolsTest, which loads the data and sets PGHOST and PGPORT.
import pandas
import sqlalchemy

engine = sqlalchemy.create_engine("postgresql+psycopg2://")
about = sqlalchemy.inspect(engine)
assert "public" in about.get_schema_names()
assert {"parts", "makers"} <= set(about.get_table_names())
assert about.get_view_names() == [] and about.has_table("parts") and not about.has_table("absent")
assert [(column["name"], str(column["type"])) for column in about.get_columns("parts")][:3] == [
    ("n", "INTEGER"),
    ("name", "TEXT"),
    ("maker", "TEXT"),
]

schema = sqlalchemy.MetaData()
schema.reflect(engine, only=["parts", "makers"])
parts, makers = schema.tables["parts"], schema.tables["makers"]
join = (
    sqlalchemy.select(parts.c.name, makers.c.country)
    .join_from(parts, makers, parts.c.maker == makers.c.maker)
    .where(makers.c.country == "FR", parts.c.n < 4)
    .order_by(parts.c.n)
)
with engine.connect() as connection:
    assert pandas.read_sql(join, connection).values.tolist() == [["part 1", "FR"], ["part 3", "FR"]]
    frame = pandas.read_sql_table("parts", connection)
    assert frame.shape == (5000, 6) and frame["added"].max() == pandas.Timestamp("2024-01-01 00:00:00.25Z")

# This goes through DECLARE and FETCH.
with engine.connect().execution_options(stream_results=True) as connection:
    assert [len(chunk) for chunk in pandas.read_sql(sqlalchemy.select(parts), connection, chunksize=2000)] == [
        2000,
        2000,
        1000,
    ]

print("ok")
