// node-postgres with its defaults: a pool, named statements, arrays and a cursor.
const assert = require("node:assert/strict");
const { Pool } = require("pg");

async function main() {
  const pool = new Pool({ connectionString: process.argv[2], max: 1 });
  const text = "SELECT id::int, depot FROM parcels WHERE id = ANY($1) AND depot <> ALL($2) ORDER BY id";
  for (const depots of [["d1"], ["d1", 'a "b", {c}\\']]) {
    const result = await pool.query({ name: "by_id", text, values: [[1, 2, null], depots] });
    assert.deepEqual(result.rows, [{ id: 2, depot: "d2" }]);
  }

  const columns = await pool.query(
    "SELECT array_agg(column_name::text ORDER BY ordinal_position) AS names FROM information_schema.columns WHERE table_schema = current_schema AND table_name = $1",
    ["parcels"],
  );
  assert.deepEqual(columns.rows, [{ names: ["id", "depot", "fee", "day"] }]);

  const client = await pool.connect();
  await client.query("BEGIN");
  await client.query("DECLARE c CURSOR FOR SELECT id FROM parcels WHERE id > $1 ORDER BY id", [4997]);
  assert.deepEqual((await client.query("FETCH 2 FROM c")).rows, [{ id: "4998" }, { id: "4999" }]);
  assert.equal((await client.query("FETCH ALL FROM c")).rowCount, 1);
  await client.query("COMMIT");
  await client.query("DISCARD ALL");
  client.release();
  await pool.end();
}

main();
