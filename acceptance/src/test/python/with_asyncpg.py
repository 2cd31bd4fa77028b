# Run by ToolsTest, which loads the data and sets PGHOST and PGPORT.
import asyncio

import asyncpg

JOIN = """SELECT p.name, p.price, m.country FROM parts p JOIN makers m USING (maker)
          WHERE m.country = $1 AND p.n = ANY($2) ORDER BY p.n"""


async def main() -> None:
    # Each loan ends with the pool's reset of the session.
    async with asyncpg.create_pool(min_size=1, max_size=1) as pool:
        tables = await pool.fetch("SELECT tablename FROM pg_tables WHERE schemaname = $1", "public")
        assert {"parts", "makers"} <= {row[0] for row in tables}, tables
        columns = "SELECT column_name FROM information_schema.columns WHERE table_name = $1 ORDER BY ordinal_position"
        assert [row[0] for row in await pool.fetch(columns, "makers")] == ["maker", "country"]
        assert [tuple(row) for row in await pool.fetch(JOIN, "DE", [0, 1, 2])] == [
            ("part 0", 0.5, "DE"),
            ("part 2", 2.5, "DE"),
        ]
        assert await pool.fetchval("SELECT array_agg(country ORDER BY maker) FROM makers") == ["DE", "FR"]

        async with pool.acquire() as connection, connection.transaction():
            cursor = await connection.cursor("SELECT n FROM parts ORDER BY n")
            await cursor.forward(4000)
            try:
                async with connection.transaction():
                    await connection.fetch("SELECT 1 / (n - n) FROM parts")
                raise AssertionError("a division by zero was accepted")
            except asyncpg.DivisionByZeroError:
                assert [row[0] for row in await cursor.fetch(2)] == [4000, 4001]
    print("ok")


asyncio.run(main())
