"""psqlODBC with its defaults, driven by pyodbc: parameters and the catalog functions."""
import datetime
import decimal
import sys
import urllib.parse

import pyodbc

url = urllib.parse.urlparse(sys.argv[1])
connection = pyodbc.connect(
    driver="PostgreSQL Unicode", server=url.hostname, port=url.port, database=url.path[1:], uid=url.username, pwd=url.password
)
cursor = connection.cursor()
row = cursor.execute("SELECT * FROM parcels WHERE id = ? AND depot = ? AND day = ?", 1, "d1", datetime.date(2024, 1, 2)).fetchone()
assert tuple(row) == (1, "d1", decimal.Decimal("0.25"), datetime.date(2024, 1, 2))
assert len(cursor.execute("SELECT id FROM parcels").fetchall()) == 5000

assert [(row.table_schem, row.table_type) for row in cursor.tables(table="parcels", schema="public")] == [("public", "TABLE")]
assert [(row.column_name, row.type_name, row.nullable) for row in cursor.columns(table="parcels", schema="public")] == [
    ("id", "int8", 0),
    ("depot", "varchar", 1),
    ("fee", "numeric", 1),
    ("day", "date", 1),
]
assert not cursor.primaryKeys("parcels").fetchall()
assert not cursor.foreignKeys(foreignTable="parcels").fetchall()
assert not cursor.statistics("parcels").fetchall()
assert not cursor.procedures("nothing").fetchall()
cursor.rowIdColumns("parcels").fetchall()

cursor.execute("CREATE TABLE odbc (n INTEGER, s TEXT)")
cursor.executemany("INSERT INTO odbc VALUES (?, ?)", [(1, "\u2693"), (2, None)])
connection.commit()
assert [tuple(row) for row in cursor.execute("SELECT * FROM odbc ORDER BY n")] == [(1, "\u2693"), (2, None)]
cursor.execute("DROP TABLE odbc")
connection.commit()
