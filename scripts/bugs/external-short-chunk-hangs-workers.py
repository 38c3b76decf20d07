# Open: rank 1.
"""Hang: one small Parquet file whose footer understates a column chunk's size takes every worker down, until they are restarted.

Promise: docs/guarantees.md, "One statement does not take a node down" and "A cancel or a timeout stops the job's work within about
a second". docs/external-files.md: a file that "is damaged" fails the job with 22xxx.
Shown: total_compressed_size of each chunk is 4 bytes too small, so its page ends beyond the chunk. Early versions of parquet-mr
wrote such files, by leaving out the dictionary page's header; Apache's parquet-testing has one, nation.dict-malformed.parquet,
which does the same, as did 7 of about 1,200 random changes of one byte in small files. A query of the file never ends.
Its task cannot be cancelled. The worker spins, stops sending heartbeats and is declared dead, and the task
goes on to the next worker, until all are down. They stay down after the job has been cancelled.
Cause (confirmed by a thread dump): storage/.../external/ParquetSplitReader.java, start, hands the chunk to Hardwood, whose
SequentialFetchPlan.SequentialPageIterator.assembleFromChunks loops for ever when a page reaches beyond its chunk. It runs on one virtual
thread for each column, and these occupy all the carriers of the worker's own virtual threads. Nothing interrupts them.
Fix: make a page that overruns its chunk an error (or read it, as other readers do), and keep a decoder that does not return
from starving the heartbeats and from outliving its task.
"""
import struct
import threading
import time

from _files import INT32, parquet
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        s = c.session()
        s.run(f"CREATE LOCATION lake '{c.scratch}/lake'", f"COPY (SELECT 1 AS k) TO '{c.scratch}/lake/first.parquet'")
        columns = [(name, INT32, struct.pack('<3i', 1, 2, 3), {}) for name in 'abcd']
        with open(f'{c.scratch}/lake/good.parquet', 'wb') as file:
            file.write(parquet(3, columns))
        with open(f'{c.scratch}/lake/short.parquet', 'wb') as file:
            file.write(parquet(3, columns, chunk=lambda chunk: chunk.update({7: type(chunk[7])(chunk[7] - 4)})))
        query = "SELECT sum(a + b + c + d) FROM read_parquet('%s/lake/%s.parquet')"
        expect_equal('control: the sound file', s.outcome(query % (c.scratch, 'good')), [(24,)])

        outcomes, reader = [], c.session()
        reader.run("SET statement_timeout = '25s'")
        thread = threading.Thread(target=lambda: outcomes.append(reader.outcome(query % (c.scratch, 'short'))), daemon=True)
        thread.start()
        thread.join(35)
        expect('the damaged file gives its rows or a 22xxx error', outcomes == [[(24,)]] or str(outcomes).startswith(("['22", '["22')), outcomes)
        if outcomes != [[(24,)]]:
            time.sleep(8)
        expect_equal('all workers are up afterwards', [node['state'] for node in c.nodes('worker')], ['up'] * 3)


main(reproduce)
