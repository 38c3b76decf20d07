# Open: rank 3.
"""Broken promise: an open cursor fails after its workers were replaced one at a time with `stowage drain`, although its table has three copies throughout.

Promise: docs/guarantees.md: "Rows that are lost while a client reads them are computed again." P59: "`drain` returns only when the worker may be stopped."
Cause: TaskDispatcher.replaceOutputs refreshes the topology, but AttemptDataTracker keeps the holders that the manifests had when the attempt began.
"""
from _links import wait_for_three_copies
from _store import extra_workers, kill, wait_for, workers_up
from harness import Session, cluster, expect_equal, main

ROWS = 600000


def rows_left(reader: Session) -> int | str:
    rest = reader.outcome('FETCH ALL FROM rows_of_t')
    return rest if isinstance(rest, str) else len(set(rest))


def reproduce() -> None:
    with cluster(layout_budget=0) as c, extra_workers(c) as start:
        s, early, late = c.session(), c.session(), c.session()
        s.run(f'CREATE TABLE t PARTITIONED BY HASH (k) AS SELECT k, md5(k::text) AS note FROM generate_series(1, {ROWS}) AS g (k)')
        wait_for_three_copies(s, 't')
        for reader in (early, late):
            reader.run('BEGIN', 'DECLARE rows_of_t CURSOR FOR SELECT k, note FROM t', 'FETCH 10 FROM rows_of_t')
        for i in range(3):
            start(f'new-{i}', f'new-{i}', f'{c.scratch}/new-{i}')
            assert wait_for(lambda i=i: f'new-{i}' in workers_up(s), 60)
            c.stowage('drain', f'worker-{i}')
            kill(c, f'worker-{i}')
            wait_for_three_copies(s, 't')
            if i == 1:
                expect_equal('control: a cursor gives all rows after two workers were replaced', rows_left(early), ROWS - 10)
        expect_equal('a cursor gives all rows after three were', rows_left(late), ROWS - 10)


main(reproduce)
