# Open: rank 2.
"""Crash: a large Parquet file with one wrong byte in its footer's length kills the coordinator that plans a query of it.

Promise: docs/guarantees.md, "One statement does not take a node down." docs/external-files.md: a damaged file fails the job with 22xxx and the file's URL.
Shown: the file has 1.3 GB (it is sparse here), and the highest byte of the length before its last PAR1 is 0x48 in place of 0. SELECT count(*) ends the coordinator's process, with all its
sessions and jobs. Any user who may read and write a location can do this to each coordinator in turn. A wrong count of values in a page header does the like to workers: each
runs out of memory in turn, and after 20 s the job fails with 53200 "give it a larger heap", without the file's name.
Cause (confirmed): storage/.../external/ParquetFileColumns.java, ObjectInputFile.readRange, allocates whatever length Hardwood asks for, through FileSystemObjectStore.FileReader.read.
Coordinators run with ExitOnOutOfMemoryError. ParquetDecodingMemory.claim trusts the footer, and does not see what a page's own header asks for.
Fix: bound the size of a footer, and of all footers that planning has open at once, and check a page's counts against its chunk's before allocating.
"""
import os
import struct
import time

from _files import INT32, parquet
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        s, lake = c.session(), f'{c.scratch}/lake'
        os.mkdir(lake)
        s.run(f"CREATE LOCATION lake '{lake}'", "SET statement_timeout = '10s'")
        columns = [('a', INT32, struct.pack('<3i', 1, 2, 3), {})]
        data = parquet(3, columns)
        footer = len(data) - 8 - int.from_bytes(data[-8:-4], 'little')
        for name, last_byte in [('sound', b'\0'), ('damaged', b'\x48')]:
            with open(f'{lake}/{name}.parquet', 'wb') as file:
                file.write(data[:footer])
                file.seek(1300 << 20)
                file.write(data[footer:-5] + last_byte + b'PAR1')
        with open(f'{lake}/page.parquet', 'wb') as file:
            file.write(parquet(3, columns, page=lambda header: header[5].update({1: 2_000_000_000})))

        query = f"SELECT sum(a) FROM read_parquet('{lake}/%s.parquet')"
        expect_equal('control: the sound file', s.outcome(query % 'sound'), [(6,)])
        for name in ('page', 'damaged'):
            got = s.outcome(query % name)
            expect(f'{name}.parquet fails its job with its name', str(got).startswith(('22', '54000')) and f'{name}.parquet' in got, got)
        time.sleep(1)
        expect_equal('the coordinator is still up', [node['state'] for node in c.nodes('coordinator')], ['up'])


main(reproduce)
