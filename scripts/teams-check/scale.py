#!/usr/bin/python3
"""Usage: scripts/teams-check/scale.py [USERS TEAMS TABLES]

Shares many tables among many users by their teams' default privileges. Then it times the same small job for a member of three teams and for the admin, whose
rights need no search, in turns. It prints the median times, and the processor time that the catalog spends on each job.
"""
import os
import random
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.path.insert(0, os.path.join(os.path.dirname(__file__), '..', 'bugs'))
from harness import Cluster, Session, cluster, expect, main  # noqa: E402

USERS, TEAMS, TABLES = map(int, sys.argv[1:]) if len(sys.argv) > 1 else (3000, 100, 20000)
ROUNDS, JOBS = 8, 300


def run_all(target: Cluster, statements: list[str]) -> None:
    url = target.url()
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda part: Session(url).run(*statements[part::8]), range(8)))


def processor_ms(pid: int) -> float:
    with open(f'/proc/{pid}/stat') as file:
        return sum(map(int, file.read().rsplit(')', 1)[1].split()[11:13])) * 1000 / os.sysconf('SC_CLK_TCK')


def check() -> None:
    with cluster(catalog_memory='2g') as target:
        admin = target.session()
        admin.run('CREATE ROLE staff NOLOGIN')
        for team in range(TEAMS):
            admin.run(f'CREATE ROLE team{team} NOLOGIN IN ROLE staff', f'CREATE SCHEMA s{team}', f'GRANT USAGE ON SCHEMA s{team} TO staff')
        for team in range(TEAMS):
            admin.run(f'ALTER DEFAULT PRIVILEGES IN SCHEMA s{team} GRANT SELECT ON TABLES TO team{team}, team{(team + 1) % TEAMS}')
        run_all(target, [f'CREATE USER u{user} IN ROLE ' + ', '.join(f'team{(user + step) % TEAMS}' for step in (0, 7, 31)) for user in range(USERS)])
        run_all(target, [f'CREATE TABLE s{table % TEAMS}.t{table} (k BIGINT, v BIGINT)' for table in range(TABLES)])
        admin.run("ALTER USER u0 PASSWORD 'x'")
        sessions = {'admin': admin, 'member': target.session(0, 'u0', 'x')}
        # A longer search path costs a call of its own, whatever the user's rights are.
        sessions['member'].run('SET search_path = public')
        expect('a member cannot read the tables of other teams', '42501' in sessions['member'].outcome('TABLE s50.t50'))

        readable = [f's{table % TEAMS}.t{table}' for table in range(TABLES) if table % TEAMS in (0, 7, 31)]
        catalog = target.nodes('catalog')[0]['pid']
        times: dict[str, list[float]] = {name: [] for name in sessions}
        spent: dict[str, list[float]] = {name: [] for name in sessions}
        for _ in range(ROUNDS):
            queries = ['SELECT count(*) FROM ' + ' NATURAL JOIN '.join(random.sample(readable, 4)) for _ in range(JOBS)]
            for name, session in random.sample(list(sessions.items()), 2):
                before = processor_ms(catalog)
                for query in queries:
                    start = time.perf_counter()
                    session.rows(query)
                    times[name].append(1000 * (time.perf_counter() - start))
                spent[name].append((processor_ms(catalog) - before) / JOBS)
        for name in sessions:
            print(f'{name}: median {statistics.median(times[name]):.2f} ms, catalog {statistics.median(spent[name]):.2f} ms for each job')
        print(admin.rows('SELECT count(*) FROM system.grants')[0][0], 'grants; audit', admin.rows('TABLE system.audit_status'))


main(check)
