# Open: rank 2.
"""Wrong answer: several kinds of input are loaded with other values, rows or columns than they have, and with no error.

Promise: docs/sql.md: a statement "means what it means in PostgreSQL", and a CSV column gets "the first of BOOLEAN, BIGINT, DECIMAL, DOUBLE ... that suits all its values".
docs/external-files.md: "CSV is that of PostgreSQL's COPY", and a file with a bad value fails the job.
Shown, each with its cause (all confirmed):
1. COPY FROM with HEADER MATCH loads a file whose columns are swapped. PostgreSQL refuses it. sql/.../statement/CopyOptionsParser.java has "match" among its TRUTHS.
2. A stray carriage return in a file of LF lines makes two rows of one, in COPY FROM and read_csv. PostgreSQL refuses it. storage/.../external/LineCountingInput.java, endsRow,
   and coordinator/.../copyin/TextCopyInputSplitter.java take any CR for the end of a row.
3. CSV numbers of more than 15 digits are rounded once their column has a fraction anywhere, so two different ids become equal. storage/.../external/CsvTypeCandidate.java tries DECIMAL only
   for whole numbers, and lets DOUBLE suit any digits.
4. Of two Parquet columns with one name, the second vanishes. CSV is refused for that. coordinator/.../external/ExternalSchemaInference.java, add, merges them.
5. Parquet dates beyond the range of DATE, such as DuckDB's and PostgreSQL's -infinity, are loaded unchecked. One prints as 5877642 BC, and has the year -2.
   storage/.../external/ParquetColumnMapping.java, of, bounds integers and decimals, but not dates and timestamps.
Fix: give each the right value, or refuse it.
"""
import io
import os
import struct

import psycopg2
from _files import INT32, parquet
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        s, lake = c.session(), f'{c.scratch}/lake'
        os.mkdir(lake)
        s.run(f"CREATE LOCATION lake '{lake}'")

        def copy(columns, options, text):
            s.run(f'CREATE OR REPLACE TABLE t ({columns})')
            try:
                s.connection.cursor().copy_expert(f'COPY t FROM STDIN ({options})', io.BytesIO(text))
            except psycopg2.Error as error:
                return error.pgcode
            return sorted(s.rows('SELECT * FROM t'))

        def read(name, data, columns='*'):
            with open(f'{lake}/{name}', 'wb') as file:
                file.write(data)
            return s.outcome(f"SELECT {columns} FROM read_{name.split('.')[1]}('{lake}/{name}')")

        def right_or_refused(what, got, holds):
            expect(what, not got.startswith('XX') if isinstance(got, str) else holds(got), got)

        expect_equal('control: COPY', copy('origin text, target text', 'FORMAT csv, HEADER', b'origin,target\nOslo,Rome\n'), [('Oslo', 'Rome')])
        expect_equal('control: read_csv', read('plain.csv', b'id\n9007199254740993\n'), [(9007199254740993,)])
        right_or_refused('1. HEADER MATCH notices swapped columns', copy('origin text, target text', 'FORMAT csv, HEADER MATCH', b'target,origin\nRome,Oslo\n'), lambda _: False)
        right_or_refused('2. a stray CR adds no row to COPY', copy('note text', 'FORMAT text', b'one\ntwo\rand a half\n'), lambda rows: len(rows) == 2)
        right_or_refused('2. a stray CR adds no row to read_csv', read('stray.csv', b'note\none\ntwo\rand a half\n'), lambda rows: len(rows) == 2)
        right_or_refused('3. different numbers stay different', read('long.csv', b'id\n9007199254740992\n9007199254740993\n0.5\n', 'count(DISTINCT id)'), lambda rows: rows == [(3,)])
        twice = parquet(1, [('a', INT32, struct.pack('<i', value), {}) for value in (1, 2)])
        right_or_refused('4. no column vanishes', read('twice.parquet', twice), lambda rows: rows == [(1, 2)])
        infinite = parquet(1, [('day', INT32, struct.pack('<i', 1 - 2 ** 31), {6: 6})])
        right_or_refused('5. a date of -infinity has no ordinary year', read('infinite.parquet', infinite, 'extract(year FROM day)'), lambda rows: rows[0][0] < -4713)


main(reproduce)
