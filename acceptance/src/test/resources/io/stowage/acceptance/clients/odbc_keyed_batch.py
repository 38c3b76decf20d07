"""Ten rows under one key, through psqlODBC with autocommit, which sends each row by itself."""

import sys

import pyodbc

port, password, mode, scope = sys.argv[1:]
connection = pyodbc.connect(
    driver="PostgreSQL Unicode",
    server="127.0.0.1",
    port=port,
    database="stowage",
    uid="admin",
    pwd=password,
    autocommit=True,
)
cursor = connection.cursor()
cursor.fast_executemany = mode == "fast"
cursor.execute(f"SET job_key_scope = '{scope}'")
cursor.execute("SET job_key = 'k'")
rows = [(k, None if k % 3 == 0 else "x" * 40 * k) for k in range(10)]
cursor.executemany("INSERT INTO t VALUES (?, ?)", rows)
if mode == "pooled":
    if scope == "batch":
        cursor.execute("RESET job_key")
    # The connection's next borrower knows nothing of the key.
    cursor.close()
    connection.cursor().execute("INSERT INTO t VALUES (?, ?)", rows[1])
