"""Wrong answer: in a CSV file of only text, a row that equals the header is dropped, as the repeated header of joined files is.

Promise: what COPY writes reads back as the same rows.
Cause: CsvRowReader.repeatsHeader. The file has the same bytes as two that were joined, whose headers docs/csv.md promises to pass over.
"""
import os

from harness import cluster, expect_equal, main

ROWS = "SELECT * FROM (VALUES ('Ann', 'Leeds'), ('name', 'city'), ('Bob', 'York')) v(name, city)"


def reproduce() -> None:
    with cluster() as c:
        s, lake = c.session(), os.path.realpath(f'{c.scratch}/lake')
        s.run(f"CREATE LOCATION lake '{lake}'")
        for name, what in (('folder', 'control: a folder of COPY keeps the row'), ('file.csv', 'so does a single file')):
            s.run(f"COPY ({ROWS}) TO '{lake}/{name}' (FORMAT csv, HEADER)")
            expect_equal(what, s.outcome(f"SELECT count(*) FROM read_csv('{lake}/{name}')"), [(3,)])


main(reproduce)
