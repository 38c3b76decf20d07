"""Wrong answer: if a query between the parts of a declared batch is refused once (53000) and then succeeds, the resumed batch reads today's tables for it, and leaves rows out with no error.

docs/job-keys.md: "the same query gets [its rows] again in the same place", and a part that was refused "keeps its number".

The cause: KeyedBatch.expectQuery counts every try, so the answer is kept as query 2. A repeat that needs no retry asks for query 1, which is free,
and runs it although the next part has a job. All later queries before that part are shifted too. Here the refusal comes from max_job_keys.
"""
from harness import cluster, expect, main


def reproduce():
    with cluster() as c:
        admin = c.session()
        admin.run("CREATE USER loader PASSWORD 'loader-password'", 'CREATE TABLE log (what text)', 'GRANT ALL ON log TO loader')

        def load(table, refuse=False, cut_after=None):
            s, count = c.session(user='loader', password='loader-password'), f'SELECT count(*) FROM {table}'
            s.run('SET job_key_scope = batch', f"SET job_key = '{table}'", "INSERT INTO log VALUES ('started')")
            if refuse:
                admin.run('ALTER USER loader SET max_job_keys = 1')
                print('the first try:', s.outcome(count))
                admin.run('ALTER USER loader SET max_job_keys = 1000')
            answer = s.outcome(count)
            if answer == [(0,)]:
                s.run(*[f'INSERT INTO {table} VALUES ({row})' for row in range(3)[:cut_after]])
            s.connection.close()
            return answer

        for table in 'control', 'retried':
            admin.run(f'CREATE TABLE {table} (id int)', f'GRANT ALL ON {table} TO loader')
            load(table, refuse=table == 'retried', cut_after=1)
            answer, rows = load(table), admin.rows(f'SELECT id FROM {table} ORDER BY id')
            expect(f'{table}: the repeat stores what is missing, or gets an error', isinstance(answer, str) or len(rows) == 3, (answer, rows))


main(reproduce)
