// Run by ToolsTest, which loads the data and sets PGHOST and PGPORT. The argument names the library.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, relative } from "node:path";
import { fileURLToPath } from "node:url";
import pg from "pg";

const { PGHOST: host, PGPORT: port, PGUSER: username, PGDATABASE: database } = process.env;
const JOINED = [{ name: "part 1", country: "FR" }, { name: "part 3", country: "FR" }];

const libraries = {
  async sequelize() {
    const { DataTypes, Op, Sequelize } = await import("sequelize");
    const db = new Sequelize({ dialect: "postgres", host, port, username, database, logging: false, define: { timestamps: false } });
    assert.ok((await db.getQueryInterface().showAllTables()).includes("parts"));
    const columns = await db.getQueryInterface().describeTable("makers");
    assert.deepEqual(Object.entries(columns).map(([name, { type }]) => `${name} ${type}`).sort(), ["country TEXT", "maker TEXT"]);
    const Maker = db.define("maker", { maker: { type: DataTypes.TEXT, primaryKey: true }, country: DataTypes.TEXT });
    const Part = db.define("part", { n: { type: DataTypes.INTEGER, primaryKey: true }, name: DataTypes.TEXT });
    Part.belongsTo(Maker, { as: "by", foreignKey: "maker" });
    const include = { association: "by", where: { country: "FR" } };
    const parts = await db.transaction((transaction) => Part.findAll({ where: { n: { [Op.lt]: 4 } }, include, order: ["n"], transaction }));
    assert.deepEqual(parts.map((part) => ({ name: part.name, country: part.by.country })), JOINED);
    await db.close();
  },

  async typeorm() {
    const { DataSource } = await import("typeorm");
    const db = await new DataSource({ type: "postgres", host, port, username, database }).initialize();
    const runner = db.createQueryRunner();
    const tables = await runner.getTables();
    assert.deepEqual(tables.find(({ name }) => name === "makers").columns.map(({ name, type }) => `${name} ${type}`).sort(), ["country text", "maker text"]);
    assert.equal((await runner.getTable("parts")).columns.length, 6);
    await runner.release();
    const join = db.createQueryBuilder().select(["p.name AS name", "m.country AS country"]).from("parts", "p").innerJoin("makers", "m", "m.maker = p.maker");
    assert.deepEqual(await join.where("m.country = :country AND p.n < :n", { country: "FR", n: 4 }).orderBy("p.n").getRawMany(), JOINED);
    await db.destroy();
  },

  async kysely() {
    const { Kysely, PostgresDialect } = await import("kysely");
    const db = new Kysely({ dialect: new PostgresDialect({ pool: new pg.Pool() }) });
    const makers = (await db.introspection.getTables()).find(({ name }) => name === "makers");
    assert.deepEqual(makers.columns.map(({ name, dataType }) => `${name} ${dataType}`), ["maker text", "country text"]);
    const join = db.selectFrom("parts").innerJoin("makers", "makers.maker", "parts.maker").select(["name", "country"]);
    assert.deepEqual(await join.where("country", "=", "FR").where("n", "<", 4).orderBy("n").execute(), JOINED);
    await db.destroy();
  },

  async knex() {
    const db = (await import("knex")).default({ client: "pg", connection: {} });
    assert.ok(await db.schema.hasTable("parts"));
    assert.deepEqual(Object.keys(await db("makers").columnInfo()).sort(), ["country", "maker"]);
    const join = db("parts").join("makers", "makers.maker", "parts.maker").select("name", "country");
    assert.deepEqual(await join.where("country", "FR").where("n", "<", 4).orderBy("n"), JOINED);
    await db.destroy();
  },

  async postgres() {
    const sql = (await import("postgres")).default();
    const columns = await sql`SELECT column_name FROM information_schema.columns WHERE table_name = ${"makers"} ORDER BY ordinal_position`;
    assert.deepEqual(columns.map((row) => row.column_name), ["maker", "country"]);
    assert.deepEqual([...await sql`SELECT name, country FROM parts JOIN makers USING (maker) WHERE n = ANY(${[1, 3]}) ORDER BY n`], JOINED);
    await sql.end();
  },

  async "pg-cursor"() {
    const Cursor = (await import("pg-cursor")).default;
    const client = new pg.Client();
    await client.connect();
    const cursor = client.query(new Cursor("SELECT name, country FROM parts JOIN makers USING (maker) WHERE country = $1 ORDER BY n", ["FR"]));
    assert.deepEqual(await cursor.read(2), JOINED);
    await cursor.close();
    await client.end();
  },

  async "@cubejs-backend/postgres-driver"() {
    const { PostgresDriver } = (await import("@cubejs-backend/postgres-driver")).default;
    const driver = new PostgresDriver({ host, port, user: username, database });
    assert.deepEqual((await driver.tablesSchemaV2()).public.makers.map(({ name }) => name).sort(), ["country", "maker"]);
    assert.deepEqual(await driver.query("SELECT name, country FROM parts JOIN makers USING (maker) WHERE country = $1 AND n < $2 ORDER BY n", ["FR", 4]), JOINED);
    await driver.release();
  },

  async "drizzle-kit"() {
    const [cwd, out] = [fileURLToPath(new URL(".", import.meta.url)), mkdtempSync(join(tmpdir(), "drizzle"))];
    const url = `postgresql://${username}@${host}:${port}/${database}`;
    execFileSync(process.execPath, ["node_modules/drizzle-kit/bin.cjs", "pull", "--dialect=postgresql", `--url=${url}`, `--out=${relative(cwd, out)}`], { cwd });
    assert.match(readFileSync(join(out, "schema.ts"), "utf8"), /pgTable\("makers", \{\s+maker: text\(\),\s+country: text\(\),\s+\}/);
    rmSync(out, { recursive: true });

    const [{ drizzle }, { integer, pgTable, text }, { eq, inArray }] =
      await Promise.all(["drizzle-orm/node-postgres", "drizzle-orm/pg-core", "drizzle-orm"].map((name) => import(name)));
    const [parts, makers] = [pgTable("parts", { n: integer(), name: text(), maker: text() }), pgTable("makers", { maker: text(), country: text() })];
    const db = drizzle(url);
    const joined = db.select({ name: parts.name, country: makers.country }).from(parts).innerJoin(makers, eq(parts.maker, makers.maker));
    assert.deepEqual(await joined.where(inArray(parts.n, [1, 3])).orderBy(parts.n), JOINED);
    await db.$client.end();
  },

  async "@malloydata/db-postgres"() {
    const { SingleConnectionRuntime } = (await import("@malloydata/malloy")).default;
    const { PostgresConnection } = (await import("@malloydata/db-postgres")).default;
    const connection = new PostgresConnection({ name: "db", host, port, username, databaseName: database });
    const result = await new SingleConnectionRuntime({ connection }).loadQuery(`
      source: m is db.table('public.makers')
      run: db.table('public.parts') extend { join_one: m on maker = m.maker } -> {
        where: n < 4 and m.country = 'FR'
        select: name, m.country
        order_by: name
      }`).run();
    assert.deepEqual(result.data.toObject(), JOINED);
    await connection.close();
  },
};

await libraries[process.argv[2]]();
console.log("ok");
