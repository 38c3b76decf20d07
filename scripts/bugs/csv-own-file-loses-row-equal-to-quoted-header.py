# Open: rank 3.
"""Broken promise: `read_csv` refuses a single file that COPY wrote if one of its rows equals the header and every name needs quotes.

What COPY writes reads back as the same rows. ResultRowFormatter.withOneMoreQuoted finds no further cell to quote and writes the header again, so the file has the bytes of two joined ones.
"""
from harness import cluster, expect_equal, main


def reproduce() -> None:
    with cluster() as started:
        session = started.session()
        session.run(f"CREATE LOCATION files '{started.scratch}/files'")
        for name, (first, second) in {'control': ('name', 'city, land'), 'quoted': ('name, first', 'city, land')}.items():
            url = f'{started.scratch}/files/{name}.csv'
            session.run(f"""COPY (SELECT * FROM (VALUES ('ann', 'HAM'), ('{first}', '{second}')) v ("{first}", "{second}")) TO '{url}' (HEADER)""")
            expect_equal(f'{name}: both rows are read', session.outcome(f"SELECT count(*) FROM read_csv('{url}', header => true)"), [(2,)])


main(reproduce)
