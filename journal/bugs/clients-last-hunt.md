# A search for bugs in the clients and connectors

A tester who had not written the code tried commit 3cd12ced, and ran the scripts again on 5287bc1e. PostgreSQL 15, PyArrow, DuckDB and Iceberg's library were the references.

**What held.**
- 6,900 combinations of a parameter and a column, and 837 random COPY inputs and outputs. They differed only in documented ways, in the padding of CHAR(n), and at odd line endings and end marks.
- 1,271 Parquet files of many encodings were read rightly, and about a third were written back. None of 990 flipped bits in files with checksums gave other rows.
- 666 queries of 38 Iceberg tables, with changed specs and types, several time zones, and position and equality deletes.
- 120 open cursors and 45 exports while workers were killed 15 times: each row came once.
- Batches, cursors and savepoints through pgJDBC, psycopg, asyncpg, psqlODBC, SQLAlchemy and pandas, and job keys through those but JDBC. `export` and `import` kept values and order.

**What was found.** None needs a fault. Each script has a control and failed at least twice.

| Script | Promise | What happens |
|---|---|---|
| `sql-jdbc-rounds-to-earlier-scale` | P7, P8 | From a statement's sixth run, JDBC rounds NUMERIC results to an earlier run's scale: 0.125 becomes 0. |
| `sql-parameter-used-twice-is-cut` | P7 | `INSERT INTO t (day, at) VALUES ($1, $1)` stores midnight. The release before kept the time. |
| `command-run-reads-too-early` | P83 | A later file that reads system tables, or the reader of a URL written with `//`, runs too early. |
| `command-sql-drops-writes` | P19 | A second COPY FROM STDIN, and an EXECUTE without COMMIT, lose their rows with exit code 0. |
| `outcome-api-changes-text` | P28 | Bytes that are not UTF-8 are stored as U+FFFD. A table made under the search path `pg_temp` is done and gone. |
| `command-import-rewrites-path` | P83 | `import` reads another file for `link/../f`, and takes columns from the working folder's name. |
| `sql-custom-setting-reads-empty` | P7 | `current_setting('app.tenantId')` is empty after its SET, and so is a setting that nobody set. |
| `external-iceberg-two-snapshots` | P3 | One table under two spellings is read at two snapshots in one job. |
| `sql-parameter-fails-its-description` | P26 | `date_trunc($1, at)`, `to_char(at, $1)`, `ntile($1)` and others cannot be prepared. |
| `external-empty-csv-cannot-be-read` | P26, P77 | The CSV of a COPY of no rows cannot be read back. |

**Leads,** which were seen in one trial and have no script.
- A key that is set before BEGIN is forgotten at ROLLBACK, so a retry in that session runs without it. Three sendings stored three rows.
- psqlODBC's `fast_executemany` in autocommit has its key name only the first row, so a repeat stores the others again. The documents warn only of JDBC.
- `power(n, ?)` fails with 0A000 in a JDBC transaction when the exponent changes its result's type. asyncpg cannot prepare `read_csv($1)`, and loses digits in `round($1, 2)`.
- A parameter's first type differs from PostgreSQL's where it is used in a window's PARTITION BY, and is not kept for arrays.
- `run` does not order a file and a link to its folder, does not wait for a later file that creates an Iceberg table, and fails queries that use the catalogs' functions.
- `import --append --no-header` puts a folder's value into the next column by position. The job API ignores the setting `transaction_read_only`.

**Not tried:** S3, REST catalogs, deletion vectors of Iceberg, node `pg`, and faults of coordinators.

This is the report as it was made. [The index](README.md) says which of its finds are still open.
