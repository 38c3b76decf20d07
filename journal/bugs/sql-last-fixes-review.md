# An attempt to break thirteen fixes of SQL and of the commands

Tested at a2d21993, and in part again at cfc5fcef and 238524bb, on real clusters beside PostgreSQL 15 and 9b87dbd5. No faults were injected.
It took 714 writes with a parameter that is used twice, about 70 statements each through asyncpg and psycopg, 163 statements of settings, series, views and catalogs,
about 80 subpartitionings and 13 views across an upgrade, 17 forms of an import's path, and pgJDBC and psqlODBC.

| Commit | Result |
|---|---|
| d500b112 | `INSERT ... SELECT $1::timestamptz, $1` ignored the cast, and asyncpg still cut a parameter that was written twice. Both hold at 238524bb. |
| 2b2f75ac | Nothing became worse. Still unlike PostgreSQL: a parameter that is written to a CHAR(n), and in a later row or MERGE clause to a TEXT, keeps its trailing spaces there. |
| d1cb5276 | **It broke `export` and `import --append`** for every table with a DECIMAL. That holds at cfc5fcef, also with the older command. Left: `sql-jdbc-rounds-after-metadata`. |
| 4c59a166 | Held, before and after finalizing: skipping of files, inserts, DROP SUBPARTITION and replaced views. |
| 9e48ad8a | Held, also for settings given at login. After RESET, `current_setting(name, true)` is NULL, as before, where PostgreSQL gives an empty text. |
| 4bd529e6 | Held in jobs. Queries of the catalogs still multiplied rows, which holds at 238524bb. |
| f39a0b4b | Held. |
| e8c89162 | It refused three rare queries that had been right. They hold at 238524bb. `GROUP BY unnest(...)` is refused on purpose. |
| a9d00385 | Held in 23 scripts. |
| ffc99621 | Held. As intended, an append from within `day=1` no longer takes `day` from the working folder. |
| c286b5b9 | **It caused a wrong answer**, `command-run-takes-pattern-for-url`, still there at 238524bb. The order of readers of system tables, and the refusal of an older night, held. |
| 126a1b39 | Held for three passwords full of signs. |
| c2e7fb8d | Held: the names that were tried got files of their own, which could be imported again. |

**Open finds.**
- `command-run-takes-pattern-for-url`: `run` takes a pattern such as `'/[^/]*$'` for the root folder. An earlier file's COPY then does not wait for that job, and exports yesterday's rows with success. The release before was right.
- `sql-jdbc-rounds-after-metadata`: after `getMetaData()`, a statement without parameters rounds to its old scale once its table is replaced. The release before did so too.

**Changed tests.** What replaced the scripts that 2b2f75ac and f39a0b4b removed has all their failing cases, and is as strict. 4c59a166 only added an argument to two tests, and c2e7fb8d renamed a file in one. Both are as strict.
`RandomRecordGenerator` always passes `false` for the new field, so its round trips do not cover it.

**Leads.**
- A JDBC statement with `sum(f::numeric)` of a DOUBLE fails with 0A000 within a transaction if new rows raise its scale, since cfc5fcef.
- In a query of the catalogs, GROUP BY of one of two columns with the same name lets the other pass.
- An old subpartitioning by `text::date` with dates of six digits, which its journal entry leaves out, was not tried.

This is the report as it was made. [The index](README.md) says which of its finds are still open.
