# Open: rank 3.
"""Broken promise: COMPACT leaves a table's deleted rows in a stored join, if the table has since been both renamed and given another layout.

Promise: docs/sql.md: `ALTER TABLE t COMPACT` "also empties the stale stored joins that hold rows of `t`".
Shown: the partners of three stored joins are renamed, rewritten, or both. Each loses a row and is compacted. The last join keeps its files, with the deleted value.
Cause: coordinator/.../lifecycle/DeletedRowEraser.java knows a partner by its name or its layout version, and both have changed.
Until it is fixed: drop the join, or run COMPACT LAYOUT on it. See journal/bugs/job-compact-misses-renamed-rewritten-partner.md.
"""
import contextlib
import pathlib
import time

from harness import cluster, expect, main

RENAME = 'ALTER TABLE {0} RENAME TO {0}_now'
REWRITE = 'ALTER TABLE {0} SET PARTITIONED BY HASH (name)'
# A partner, its name in the end, the value that is to be erased, and what happens to it first.
CASES = [('renamed', 'renamed_now', 'Qx7Lw9Zr2Vb5', [RENAME]),
         ('rewritten', 'rewritten', 'Hm3Tk8Yp6Nc1', [REWRITE]),
         ('rewritten_and_renamed', 'rewritten_and_renamed_now', 'Jd4Gs0Fu9Xe7', [REWRITE, RENAME])]


def files_with(c, value):
    found = []
    for path in pathlib.Path(c.dir).glob('worker-*/**/*'):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file() and value.encode() in path.read_bytes():
                found.append(path.name)
    return found


def reproduce():
    with cluster(workers=2, layout_budget=0) as c:
        s = c.session()
        for partner, name, value, changes in CASES:
            s.run(f"CREATE TABLE {partner} PARTITIONED BY HASH (k) AS SELECT i AS k, md5(i::text) AS name FROM generate_series(1, 2000) g(i) UNION ALL SELECT 0, '{value}'",
                  f'CREATE TABLE of_{partner} AS SELECT i AS customer, i % 7 AS depot FROM generate_series(0, 999) g(i)',
                  f'ALTER TABLE of_{partner} ADD LAYOUT named (depot, name) JOIN {partner} ON customer = {partner}.k PARTITIONED BY HASH (depot)')
            assert files_with(c, value), 'the value cannot be recognized on disk'
            s.run(*(change.format(partner) for change in changes), f'DELETE FROM {name} WHERE k = 0', f'ALTER TABLE {name} COMPACT')
        deadline = time.time() + 30
        while time.time() < deadline and any(files_with(c, value) for _, _, value, _ in CASES):
            time.sleep(1)
        for partner, _, value, _ in CASES:
            left = files_with(c, value)
            expect(f'the row of the {partner.replace("_", " ")} partner has been erased', not left, f'its value is still in {left}')


main(reproduce)
