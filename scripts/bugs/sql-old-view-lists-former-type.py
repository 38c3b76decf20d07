# Open: rank 3.
"""Broken promise: a view of the release before version 5 with `date_trunc` of a DATE, or with a root, power or logarithm of a DECIMAL, is listed in the catalogs with its former type, while its rows come in the present one.

Promise: P60, a release reads what the release before it wrote.
Cause: the listings show the types that the catalog recorded, but readers bind the view's text anew.
Until it is fixed: drop the view and create it again. See journal/bugs/sql-old-view-lists-former-type.md.
"""
from harness import cluster, expect_equal, main


def reproduce():
    with cluster(recorded_version=4) as c:
        s = c.session()
        with s.connection.cursor() as cursor:
            cursor.execute('TABLE late.months')
            read = [(column.type_code,) for column in cursor.description]
        listed = s.rows("SELECT atttypid FROM pg_attribute WHERE attrelid = 'late.months'::regclass AND attnum > 0 ORDER BY attnum")
        expect_equal('the view is listed with the types of its rows', listed, read)


main(reproduce)
