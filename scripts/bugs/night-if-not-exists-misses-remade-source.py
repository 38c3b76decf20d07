# Open: rank 2.
"""Wrong answer: a night's CREATE TABLE IF NOT EXISTS ... LIKE keeps its former types if the night itself makes the source anew with others, so values stay rounded and the exit code is 0.

Promise: P83 and P130. docs/nights.md: "A job must find its inputs and its target as in a first run".
Cause: RerunTrial.hasOtherTemplate decides before the source has been made anew, and does not know its new types.
"""
from _session import column, said, script
from harness import cluster, expect, main

NIGHT = 'CREATE TABLE @_stage AS TABLE @_in; CREATE TABLE %s @ (LIKE @_stage); TRUNCATE @; INSERT INTO @ TABLE @_stage'


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        for name, what, guard in (('a', 'control: a plain CREATE', ''), ('b', 'IF NOT EXISTS', 'IF NOT EXISTS')):
            s.run(f'CREATE TABLE {name}_in AS SELECT 1 AS fee')
            path = script(c, f'{name}.sql', NIGHT.replace('@', name) % guard)
            c.stowage('run', '--night', name, path)
            s.run(f'CREATE OR REPLACE TABLE {name}_in AS SELECT 0.25 AS fee')
            night = c.stowage('run', '--night', name, path, check=False)
            got = column(s, f'SELECT fee FROM {name}')
            expect(f'{what} is mended or stale', night.returncode != 0 or got == [0.25], f'got {got}; {said(night)}')


main(reproduce)
