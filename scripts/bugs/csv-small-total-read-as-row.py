# Open: rank 3.
"""Wrong answer: a CSV total of two small numbers under an unknown label is read as a row, and so is such a subtotal of small numbers with both signs.

Promise: docs/csv.md: "A file as a spreadsheet or a person saves it gives the rows of a clean one".
Cause: only the meaning of the label tells it from a clean file. See journal/bugs/csv-small-total-read-as-row.md.
"""
from pathlib import Path

from _csv_files import expect_rows_or_refusal, read
from harness import cluster, expect_equal, main


def reproduce() -> None:
    with cluster() as c:
        s, folder, rows = c.session(), Path(c.scratch, 'in'), 'city,parcels\nIzmir,5\nBursa,7\n'
        folder.mkdir()
        s.run(f"CREATE LOCATION files '{folder}'")
        expect_equal('control: a third city is a row', read(s, folder / 'clean.csv', rows + 'Tokat,12\n', 'sum(parcels)'), [(24,)])
        expect_rows_or_refusal('a total in Turkish is left out', read(s, folder / 'total.csv', rows + 'Toplam,12\n', 'sum(parcels)'), [(12,)])


main(reproduce)
