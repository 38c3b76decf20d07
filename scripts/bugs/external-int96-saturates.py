# Open: rank 3.
"""Wrong answer: an INT96 timestamp beyond the range of microseconds is read as another one, with no error.

Promise: docs/guarantees.md, promise 1. A value that cannot be read must be an error that names its file.
Shown: the years 1 and 9999 are read exactly. Spark's encoding wraps around for years above 287,000 or so, and its reader wraps back. The year 290000, encoded so by hand,
is read as the year 294247, and two different days that are out of range are read as one and the same timestamp. Only such extreme or damaged values are affected.
Cause (confirmed): storage/.../external/ParquetValueConverter.java, legacyTimestamp. TimeUnit.DAYS.toMicros saturates, and the sum is not checked.
Fix: use exact arithmetic and report 22008, or let the arithmetic wrap as Spark's does and check the result's range.
"""
import datetime
import os
import struct

from _files import INT96, parquet
from harness import cluster, expect, expect_equal, main

DAY, EPOCH = 86_400_000_000, 2_440_588


def reproduce():
    with cluster() as c:
        s, folder = c.session(), f'{c.scratch}/files'
        os.makedirs(folder)
        s.run(f"CREATE LOCATION files '{folder}'")

        def read(name, *values):
            with open(f'{folder}/{name}.parquet', 'wb') as file:
                file.write(parquet(len(values), [('t', INT96, b''.join(struct.pack('<qi', *value) for value in values), {})]))
            return s.outcome(f"SELECT t::text FROM read_parquet('{folder}/{name}.parquet')")

        expect_equal('control: the year 9999', read('usual', (0, datetime.date(9999, 12, 31).toordinal() + 1_721_425)), [('9999-12-31 00:00:00',)])
        wrapped = 9_089_380_393_200_000_000 + EPOCH * DAY - 2 ** 64
        got = read('spark', (-(-wrapped % DAY) * 1000, -(-wrapped // DAY)))
        expect("the year 290000 in Spark's encoding is read, or refused", isinstance(got, str) or got == [('290000-12-30 23:00:00',)], f'got {got}')
        got = read('beyond', (0, 200_000_000), (0, 300_000_000))
        expect('days beyond the range are refused', isinstance(got, str), f'got {got}')


main(reproduce)
