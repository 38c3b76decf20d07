"""Security: once a RESTORE has removed a column, a view shows its readers another column that gets that name by a later RESTORE or a RENAME.

Promise: docs/history.md, a view of a column that has taken a dropped one's name since must be created again.
Cause: ColumnChangePropagation.restore ends only the columns whose names the restored version has. One that it lacks keeps
its id, where a DROP would end it. So the next column of that name is the same one to every view.
"""
from harness import cluster, expect, main


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        s.run("CREATE USER ann PASSWORD 'a-long-password'")
        ann = c.session(0, 'ann', 'a-long-password')
        undo = 'ALTER TABLE t RESTORE FOR VERSION AS OF {without}'
        redo = 'ALTER TABLE t RESTORE FOR VERSION AS OF {with_secret}'
        publish = "ALTER TABLE t ADD note TEXT DEFAULT 'public'; CREATE VIEW v AS SELECT k, note FROM t; GRANT SELECT ON v TO ann"
        version = "SELECT version FROM system.table_history WHERE name = 't' AND ended_at IS NULL"
        for what, steps in {'control: removed by DROP, and restored': ['ALTER TABLE t DROP note', publish, redo],
                            'removed by RESTORE, and restored': [undo, publish, redo],
                            'a RESTORE, and a RENAME': ['ALTER TABLE t DROP note', publish, undo, 'ALTER TABLE t RENAME pay TO note']}.items():
            s.run("CREATE TABLE t AS SELECT 1 AS k, 'secret pay' AS pay")
            without = s.rows(version)[0][0]
            s.run("ALTER TABLE t ADD note TEXT DEFAULT 'secret note'")
            with_secret = s.rows(version)[0][0]
            *before, last = [step.format(without=without, with_secret=with_secret) for step in steps]
            s.run(*before)
            s.outcome(last)
            got = ann.outcome('TABLE v')
            expect(f'{what}: the view shows no other column', 'secret' not in str(got), got)
            s.run('DROP TABLE t CASCADE')


main(reproduce)
