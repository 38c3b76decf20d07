// Pages of rows under one key, through node's pg with autocommit.
const { Client } = require('pg');

async function main(url, scope, page, pages) {
  const client = new Client({ connectionString: url });
  await client.connect();
  try {
    await client.query(`SET job_key_scope = ${scope}; SET job_key = 'k'`);
    const places = Array.from({ length: page }, (_, i) => i + 1);
    for (let sent = 0; sent < pages; sent++) {
      await client.query(`INSERT INTO t VALUES ${places.map((n) => `($${n})`)}`, places.map((n) => sent * page + n));
    }
  } finally {
    await client.end();
  }
}

main(...process.argv.slice(2));
