# PostgreSQL's catalogs

**In short.** A query of nothing but `pg_catalog` and `information_schema` is run by a small interpreter on the coordinator. It shares the parser,
the typing rules and the kernels with jobs, and has its own loops.

**Problem.** Of nine families of clients that were tried, three could not connect and the rest could not list a table. What they send is
ordinary SQL only on the surface:

| Client | Needs, among much else |
|---|---|
| psql's `\d t` | `OPERATOR(pg_catalog.~)`, `oid::regtype::text`, `ARRAY(SELECT ...)`, `generate_series` of a column, and several tables that will always be empty here |
| asyncpg, for its first `bigint[]` parameter | WITH RECURSIVE, also inside a correlated subquery; `array_agg ... ORDER BY`; results of the types `"char"` and `oid[]` |
| pgJDBC's `getPrimaryKeys` | A function that returns a set of records, in the select list |
| SQLAlchemy | `unnest` and `generate_subscripts` side by side in a select list |

## Options
Only the last was built. The others were reasoned.

| Option | For | Against |
|---|---|---|
| Recognize each client's texts | A day's work | Breaks with every version of every client, and with every query that a person writes |
| System tables, planned and run like any query | One engine | Plans would need arrays, recursion, sets in the select list, and functions that read the catalog from a worker. All operators and the plan checker would pay for what no job uses. A join needs a worker, so logging in would wait behind a full night. |
| An embedded database, filled for each query | No engine to write | H2 and SQLite do not parse these queries. DuckDB is a native library in the coordinator, has no `regclass`, and would run users' text outside our limits. |
| **An interpreter over our syntax tree** | Has exactly these features, touches no plan, needs no worker | A second implementation of joins and grouping, which can disagree with the first |

The second option is kept for statements that mix the catalogs with other tables, since it cost one small class.

## The interpreter
Expressions are compiled to closures that read the current row of each table, so a correlated subquery or a lateral join is just an inner loop.
One mechanism serves for filters, joins and correlation: an equality becomes a lookup in a hash index that is built once (`JoinTree`). Joins run in the
order written. An array is its text, as in `{1,2}`, so no new kind of value was needed. A catalog row computes a column only when it is read, because
`information_schema.columns` has 44 columns and most queries want five.

Against disagreement, `CatalogInterpreterFuzzTest` gives it the SQL fuzzer's queries and compares with PostgreSQL. The first runs found no wrong rows, but
two constructs that were refused with a misleading error: `grouping()`, and a row compared with a subquery. Thinking about what the fuzzer can write also showed that an
aggregate of only an outer query's columns would be computed in the wrong query; it is refused now. After that, 1,077 of 2,000 queries were answered, all as
PostgreSQL answers them. The rest use what it refuses, or fail in PostgreSQL.

## OIDs
psql takes an OID from one query to the next. Storing OIDs would have changed the catalog's format, and a table's versions change when it is replaced. So an OID
is a 31-bit hash of the name. Among 10,000 tables two collide with a chance of 2% (calculated), so collisions are resolved, in the order of the names.

## Speed
`scripts/time-catalog-reads`, with tables of 20 columns. Each time includes about 70 ms to start psql and log in. The machine's 32 cores had a load
of about 60, so these are rough upper bounds.

| Tables | `\dt` | `\d t` | One table's columns | All columns |
|---|---|---|---|---|
| 100 | 124 ms | 256 ms | 104 ms | 122 ms |
| 10,000 | 1.5 s | 5.0 s | 1.3 s | 1.8 s |

Returning 200,000 columns costs little more than returning 20, and `\dt`, which reads no column, costs as much. So the time seems to go into listing every table
from the catalog, with its statistics, which each query about relations does once. Queries of types and settings list nothing. A cache was not tried, because a client must
see its own CREATE TABLE through any coordinator, and the catalog has no one version number for all names and grants.

## Arrays in jobs
`k = ANY ($1)` is turned into an IN list while the query is bound, since statements are bound anew with each set of values anyway. It gets the same plan as the list,
and workers never see an array. A declared element type is kept: `{2024-01-02 12:00}` as timestamps must not match a DATE.

## Wrong guesses
- We expected the catalogs to be what stops pandas. It was also `CREATE INDEX`, which `to_sql` sends by default. An index that is not unique changes no answer, so it is
  ignored with a notice.
- psqlODBC sets a savepoint before statements in a transaction, and psycopg does so to look up a type. Neither worked until savepoints did.
- RESET ALL went back to the built-in values. A pool would thus have lost the `search_path` that its connections were opened with.
