# Open: rank 2.
"""Lost data: in a mend that replays a later night, new rows get the `now()` of their night's first run, so another job that loads by a watermark never passes them on.

Promise: P130 and P471.
Cause: StepClocks gives all steps of such a mend their first clocks, so that none is later than the replayed ones.
Possible fix: have the coordinator record which steps have read the clock, and go back only if a replayed one has.
"""
from _session import column, script
from harness import cluster, expect_equal, main

LOAD = 'INSERT INTO {t} (k) TABLE {t}_${{DAY}};\n'
TOTAL = 'UPDATE {t}_total SET k = k + (SELECT sum(k) FROM {t}_${{DAY}});\n'
PASS_ON = 'INSERT INTO {t}_out SELECT k FROM {t} WHERE at > (TABLE {t}_mark) AND k NOT IN (TABLE {t}_out); UPDATE {t}_mark SET at = now()'


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        for what, t, text in (('control: without a replay', 'a', LOAD), ('with one', 'b', LOAD + TOTAL)):
            s.run(f'CREATE TABLE {t} (k int, at timestamptz DEFAULT now())', f'CREATE TABLE {t}_out (k int)', f'CREATE TABLE {t}_total AS SELECT 0 AS k',
                  f"CREATE TABLE {t}_mark AS SELECT timestamptz '2020-01-01' AS at", *(f'CREATE TABLE {t}_{day} AS SELECT {day} AS k' for day in (1, 2)))
            file = script(c, f'{t}.sql', text.format(t=t))
            for day in (1, 2):
                c.stowage('run', '--night', f'{t}{day}', '--param', f'DAY={day}', file)
            s.run(PASS_ON.format(t=t), f'INSERT INTO {t}_1 VALUES (3)')
            c.stowage('run', '--night', f'{t}1', '--param', 'DAY=1', file)
            s.run(PASS_ON.format(t=t))
            expect_equal(f'{what}, the new row is passed on', column(s, f'TABLE {t}_out'), [1, 2, 3])


main(reproduce)
