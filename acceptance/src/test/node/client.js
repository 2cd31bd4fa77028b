// Run by OutsideClientsTest, which loads the data and sets PGHOST and PGPORT.
import assert from "node:assert/strict";
import pg from "pg";

const client = new pg.Client();
await client.connect();

const join = {
  name: "join",
  text: `SELECT p.name, p.price, p.added, p.active, m.country
         FROM parts p JOIN makers m ON p.maker = m.maker WHERE m.country = $1 AND p.n < $2 ORDER BY p.n`,
};
for (const limit of [1, 3]) {
  const { rows } = await client.query({ ...join, values: ["DE", limit] });
  assert.equal(rows.length, (limit + 1) / 2);
  assert.deepEqual(rows[0], {
    name: "part 0",
    price: 0.5,
    added: new Date("2024-01-01T00:00:00.250Z"),
    active: true,
    country: "DE",
  });
}

await assert.rejects(client.query("SELECT nme FROM parts WHERE n = $1", [1]), { code: "42703", position: "8" });

const [set, select] = await client.query("SET cutline.freshness = latest; SELECT count(*) FROM parts");
assert.equal(set.command, "SET");
assert.deepEqual(select.rows, [{ count: "5000" }]);

const paged = await client.query({ text: "SELECT n FROM parts", rows: 700 });
assert.equal(new Set(paged.rows.map((row) => row.n)).size, 5000);

await client.end();
console.log("ok");
