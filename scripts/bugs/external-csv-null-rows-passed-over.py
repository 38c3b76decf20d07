# Open: rank 2.
"""Lost rows: rows in which every value is NULL are passed over without a word where they end a CSV file, or where it has Windows line ends.

Promise: docs/csv.md: "Where it can be read in two ways, the error names the file, the line and the option that settles it." cbe1aa43 kept these rows.
Shown: a COPY to one file, in an order that puts NULLs last, is read back short. So is a file of Python's csv module, which ends lines with CR LF.
Cause: such lines are also how a spreadsheet saves its empty rows, which must give the clean file's rows. See journal/bugs/scheduler-and-csv-review.md.
Fix: none is known that serves both. An error for either would do here.
"""
import csv
import os

import psycopg2
from _files import create_lake
from harness import Session, cluster, expect, main


def expect_rows_or_error(session: Session, path: str, wanted: int) -> None:
    try:
        found = session.rows(f"SELECT count(*) FROM read_csv('{path}')")[0][0]
        expect(f'{os.path.basename(path)} has {wanted} rows', found == wanted, str(found))
    except psycopg2.Error as error:
        expect('the error names the option', 'empty_rows' in str(error), str(error))


def reproduce() -> None:
    with cluster() as c:
        session, lake = c.session(), f'{c.scratch}/lake'
        create_lake(session, lake)
        session.run(f"COPY (SELECT * FROM (VALUES (1, 2), (NULL, NULL), (NULL, NULL)) v (id, kg) ORDER BY id) TO '{lake}/copy.csv' (FORMAT csv, HEADER)")
        expect_rows_or_error(session, f'{lake}/copy.csv', 3)
        with open(f'{lake}/python.csv', 'w', newline='') as file:
            csv.writer(file).writerows([('id', 'kg'), (1, 2), (None, None), (3, 4)])
        expect_rows_or_error(session, f'{lake}/python.csv', 3)


main(reproduce)
