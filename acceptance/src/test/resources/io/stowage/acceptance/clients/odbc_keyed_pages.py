"""Pages of rows under one key, each as one statement, through psqlODBC with autocommit."""

import sys

import pyodbc

port, password, scope = sys.argv[1:4]
page, pages = map(int, sys.argv[4:])
connection = pyodbc.connect(
    driver="PostgreSQL Unicode",
    server="127.0.0.1",
    port=port,
    database="stowage",
    uid="admin",
    pwd=password,
    autocommit=True,
)
connection.execute(f"SET job_key_scope = '{scope}'")
connection.execute("SET job_key = 'k'")
insert = "INSERT INTO t VALUES " + ", ".join(["(?)"] * page)
for first in range(0, page * pages, page):
    connection.execute(insert, list(range(first, first + page)))
