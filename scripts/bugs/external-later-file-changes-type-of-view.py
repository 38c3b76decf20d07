# Open: rank 3.
"""Broken promise: a file that is added later can change the type of a column in a view of files, unless the view gives that type.

Promise: a view's columns keep their types, as in PostgreSQL. docs/external-files.md states this as a limit.
Cause: ViewFileCalls.pinned stores the columns' names without their types, which are inferred again for each query.
"""
import os
from pathlib import Path

from harness import cluster, expect, main


def reproduce() -> None:
    with cluster() as c:
        s, lake = c.session(), f'{c.scratch}/lake'
        os.makedirs(lake)
        Path(lake, 'a.csv').write_text('n\n9\n10\n')
        s.run(f"CREATE LOCATION lake '{lake}'", f"CREATE VIEW v AS SELECT * FROM read_csv('{lake}', header => TRUE)")
        query = 'SELECT max(n) FROM v'
        before = s.rows(query)
        Path(lake, 'b.csv').write_text('n\n1.5\n')
        # A file that does not fit may be an error.
        after = s.outcome(query)
        expect('the column keeps its type', repr(after) == repr(before) or str(after).startswith('22'), f'{before} became {after}')


main(reproduce)
