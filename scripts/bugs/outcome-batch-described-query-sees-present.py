"""Wrong answer: with a driver that describes a query before it runs it, as asyncpg and ODBC do, a resumed batch leaves rows out with no error if that query first failed, and cannot go on if a later part dropped its table.

docs/job-keys.md: a repeat gets the first sending's rows or error, and a batch that is sent again "stores only what is missing". psycopg does both.

The cause: a query between two parts gets its key at Execute. Parse and Describe go by today's tables, and their errors are neither kept nor counted,
so each such error also shifts the numbers of the queries after it, which then read the present.
"""
import asyncio

import asyncpg
from harness import Session, cluster, expect_equal, main


def stage(run, name):
    run(f'CREATE TABLE {name}_stage AS SELECT 0 AS id')
    run(f'SELECT count(*) FROM {name}_stage')
    run(f'CREATE TABLE {name} AS SELECT * FROM {name}_stage')
    run(f'DROP TABLE {name}_stage')
    yield
    run(f'INSERT INTO {name} VALUES (1)')


def probe(run, name):
    run("INSERT INTO log VALUES ('started')")
    try:
        run(f'SELECT count(*) FROM {name}')
    except Exception:
        run(f'CREATE TABLE {name} AS SELECT 0 AS id')
        yield
        run(f'INSERT INTO {name} VALUES (1)')


def reproduce():
    with cluster() as c:
        s, url, wait = c.session(), c.url(), asyncio.new_event_loop().run_until_complete
        s.run('CREATE TABLE log (what text)')

        def control():
            session = Session(url)
            return session.rows, session.connection.close

        def described():
            connection = wait(asyncpg.connect(url))
            return lambda sql: wait((connection.fetch if sql.startswith('SELECT') else connection.execute)(sql)), lambda: wait(connection.close())

        for connect in control, described:
            for load in stage, probe:
                name = f'{connect.__name__}_{load.__name__}'
                for advance in next, list:  # The first sending is cut off at the yield.
                    run, close = connect()
                    run('SET job_key_scope = batch')
                    run(f"SET job_key = '{name}'")
                    try:
                        advance(load(run, name))
                    except asyncpg.PostgresError as error:
                        print(name, 'was told:', error)
                    close()
                expect_equal(f'{name}: the repeat stores what is missing', s.rows(f'SELECT id FROM {name} ORDER BY id'), [(0,), (1,)])


main(reproduce)
