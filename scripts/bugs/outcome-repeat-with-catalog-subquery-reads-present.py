# Open: rank 3.
"""Wrong answer: a keyed query that is sent by itself, and names a system table beside an ordinary one, takes no key, so its repeat reads the present rows.

Promise: docs/job-keys.md, "the repeat gets the first sending's answers".
Cause: such a query leaves the key to the next job, and programs may rely on that. See journal/bugs/outcome-repeat-with-catalog-subquery-reads-present.md.
The same holds in a transaction if only a function's body names the ordinary table.
Until it is fixed: name the table, and send the query between BEGIN and COMMIT.
"""
from harness import cluster, expect_equal, main

QUERY = "SELECT n FROM stock WHERE EXISTS (SELECT 1 FROM system.tables WHERE name = 'stock')"


def reproduce() -> None:
    with cluster(workers=2) as c:
        for key, start in ('control', 'BEGIN'), ('alone', 'SET broadcast = on'):
            answers = []
            for n in 1, 2:
                s = c.session()
                s.run(f'CREATE OR REPLACE TABLE stock AS SELECT {n} AS n', f"SET job_key = '{key}'", start)
                answers.append(s.rows(QUERY))
                s.run('COMMIT')
            expect_equal(f'{key}: the repeat gets the first rows', answers, [[(1,)], [(1,)]])


main(reproduce)
