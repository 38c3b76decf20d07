"""Writers in a pool with two places, who give their jobs priorities and deadlines."""
from typing import Any

from client import PASSWORD, Client, step
from workloads import keyed

MAX_JOBS, ROWS = 2, 500


class Pooled:
    """A ledger with more writers than places, so that faults strike jobs that wait for one. A place that is never given back would stop them all."""
    name, pause, maintain, writer = 'pooled', .6, None, 'pat'
    QUERY = "SELECT 'lm', batch, count(*), sum(i) FROM pooled GROUP BY batch"
    ADMIN_SETUP = (f"CREATE USER pat PASSWORD '{PASSWORD}'", f'CREATE POOL narrow WITH (share = 1, max_jobs = {MAX_JOBS})', 'ALTER USER pat SET pool = narrow')
    setup = (('CREATE TABLE pooled PARTITIONED BY HASH (i) AS SELECT 0::bigint AS batch, 0::bigint AS i', ''),
             ('GRANT INSERT ON pooled TO pat', ''), ('GRANT SELECT ON base TO pat', ''))

    def write_one(self, client: Client) -> None:
        batch, priority, year = next(client.history.ids), client.random.choice(['low', 'normal', 'high']), client.random.choice(['2001', '2999'])
        sql = f'INSERT INTO pooled SELECT {batch}, id + length(md5(repeat(id::text, 20000))) - 32 FROM base WHERE id <= {ROWS}'
        client.write(batch, [step(f"SET priority = {priority}; SET deadline = '{year}-06-01 06:00'"), *keyed(f'k{batch}', sql)], f'k{batch}', model='ledger', object=self.name,
                     form='insert', user=self.writer, effects={'lm': [ROWS, ROWS * (ROWS + 1) // 2]}, tally=0, terms=['narrow', priority, year])

    def read_one(self, client: Client, sql: str | None = None, **options: Any) -> dict[str, Any]:
        last: dict[str, Any] = client.read(self.QUERY, model='ledger', object=self.name, **options)
        return last

    def watch(self, admin: Client) -> None:
        start = admin.history.now()
        for running, queued in admin.other("SELECT running, queued FROM system.pools WHERE name = 'narrow'").get('rows', []):
            admin.history.add('pool', start=start, running=int(running), queued=int(queued))
        if admin.random.random() < .1:
            self.probe(admin)

    def probe(self, admin: Client) -> None:
        admin.other('DROP POOL narrow', fails='2BP01', forbidden='P98')
        admin.other("SELECT max_jobs, user_name FROM system.pools JOIN system.pool_users ON pool = name WHERE name = 'narrow'", gives=[[str(MAX_JOBS), self.writer]], promises='P98')

    def record_terms(self, admin: Client) -> None:
        self.probe(admin)
        sql = "SELECT job_key, pool, priority, left(deadline::text, 4) FROM system.jobs WHERE user_name = 'pat' AND state = 'done'"
        admin.history.add('terms', jobs={key: terms for key, *terms in admin.insist(lambda: admin.other(sql)).get('rows', [])})
