"""Batches that real drivers cut into parts, and keyed queries, all of which are sent again."""
from client import step
from drivers import java_command
from workloads import keyed


class Resent:
    name, pause, maintain, rude = 'resent', 2, None, .7
    setup = [('CREATE TABLE resent (batch bigint, i bigint)', 'UNPARTITIONED PARTITIONS 1')]
    QUERY = 'SELECT batch, count(*), count(DISTINCT i), max(i) FROM resent GROUP BY batch'
    # How many rows a driver sends before each Sync.
    PART_ROWS = {'jdbc': 255, 'jdbc statement': 255, 'odbc': 1, 'odbc fast': 1}

    def write_one(self, client):
        """Each writer keeps to one kind of work, since a batch through JDBC takes far longer than the others."""
        random, batch, kind = client.random, next(client.history.ids), int(client.name.split()[-1]) % 3
        key = f'k{batch}'
        if kind == 2:
            query = 'SELECT count(*), now() FROM resent'
            steps = random.choice([keyed(key, query), [step('BEGIN'), step(f"SET job_key = '{key}'"), step(query), step('COMMIT', publishes=True)]])
            client.write(batch, steps, key, object='resent queries', form='query')
            client.send(batch, steps, 'again')
            return
        java_command()
        driver = random.choice([['jdbc', 'jdbc', 'jdbc statement'], ['odbc', 'odbc fast']][kind])
        total = self.PART_ROWS[driver] + random.randint(1, 20)
        steps = [step(f'INSERT INTO resent VALUES ({batch}, ?)', publishes=True, driver=driver, batch_number=batch, total=total)]
        client.write(batch, steps, key, object=self.name, form=driver, total=total, part_rows=self.PART_ROWS[driver])

    def read_one(self, client, sql=None, **options):
        return client.read(self.QUERY, object=self.name, **options)
