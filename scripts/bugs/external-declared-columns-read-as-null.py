# Open: rank 1.
"""Wrong answer: with all columns declared and more than 32 files, a column that the files do have is silently read as NULL.

Promise: docs/external-files.md: without a header, `columns` "names a CSV file's first columns", and "for very many files, give `columns` with all types". A name that no file has is the error 42703.
Shown: (1) 100 CSV files have no header, and the two newest have a third column. With columns => 'id INTEGER, note TEXT, weight INTEGER' all weights are NULL. If the type of one
column is left out, the same query finds them. (2) The header of all 100 files says ID. columns => 'id INTEGER' gives 100 NULLs, while for ten of those files it is 42703.
Cause (confirmed): coordinator/.../external/ListedFilesTable.java, chooseColumns. It maps declared names to positions only for columns that the 32 sampled files have, and otherwise looks for a
column called "weight" in place of column3. It skips the check for unknown names unless it saw all files, and no worker makes up for that.
Fix: map positions without regard to the sample. Refuse a declared name that no sampled file has, unless some other file turns out to have it.
"""
import os

from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        s, lake = c.session(), f'{c.scratch}/lake'
        s.run(f"CREATE LOCATION lake '{lake}'")
        for folder in ('grown', 'upper'):
            os.makedirs(f'{lake}/{folder}')
        for day in range(100):
            with open(f'{lake}/grown/{day:03}.csv', 'w') as file:
                file.write(f'{day},x\n' if day < 98 else f'{day},x,7\n')
            with open(f'{lake}/upper/{day:03}.csv', 'w') as file:
                file.write(f'ID\n{day}\n')
        grown = f"SELECT sum(weight) FROM read_csv('{lake}/grown', header => false, columns => 'id INTEGER, %s, weight INTEGER')"
        expect_equal('control: with one type left out', s.outcome(grown % 'note'), [(14,)])
        expect_equal('with all types', s.outcome(grown % 'note TEXT'), [(14,)])
        for what, glob, total in [('control: ten files', '00*', 45), ('a hundred files', '*', 4950)]:
            got = s.outcome(f"SELECT sum(id) FROM read_csv('{lake}/upper/{glob}', columns => 'id INTEGER')")
            expect(f'{what} with ID in place of id give their sum or 42703', got == [(total,)] or str(got).startswith('42703'), got)


main(reproduce)
