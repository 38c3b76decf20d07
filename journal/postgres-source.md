# PostgreSQL as a source, and one snapshot of ours

**In short.** The coordinator locks the source's tables and exports a snapshot, and tasks read ranges of pages in it. In the other direction, REPEATABLE READ reads the versions of one moment of the history.

## The problem
`pg_dump | psql` made three of six ordinary tables and delivered no row. A pipe between two COPYs published 999,999 of 2,000,000 rows when its source failed. `postgres_fdw` read nothing, because it begins with REPEATABLE READ.

## Reading
| Question | Chosen | Instead of |
|---|---|---|
| How a table is divided | Ranges of `ctid`, which need no key and are even | Ranges of a column that the user names, which are uneven, and scan the table once each without an index |
| The format | COPY's text, which our reader parses already, and which gives any other type as text | Binary, which needs a decoder for each type |
| When the snapshot is taken | When the first task is planned, so EXPLAIN and Describe hold none | At binding |
| How many connections | Eight at most, unless the call says otherwise | One for each core, which a large cluster would exhaust |

The snapshot's name is part of each task, so a later attempt adopts no task of an earlier one. Ranges of text are not pushed down, since the source orders text by its collation.

Loading 3 million rows of five columns onto four workers, alternately, on a host with a load of over 100 on 32 cores:

| Seconds | First | Second | Third | Fourth |
|---|---|---|---|---|
| A pipe of two COPYs | 7.5 | 3.8 | 4.5 | 4.0 |
| `read_postgres` | 2.6 | 1.1 | 1.6 | 1.7 |

A later build took 6.8, 4.2 and 3.9 s for the pipe, and 2.0, 1.5 and 0.9 s for `read_postgres`, at a load of 90. `PostgresSourceTest` still found each read of a changing table equal to one moment of it.

A composite was first read as its text, like any type that we lack. But a row of NULLs is NULL and its text is not, so such a column is now refused unless the call asks for its text.

## One moment
A snapshot fixes rows. Names, partitions and files come from the newest catalog, and the holder's lock neither stops an ATTACH or a schema's RENAME, nor reaches the tables of functions, nor lasts if its connection is ended.

| Option | Outcome |
|---|---|
| Read each partition by its own name | Not built. It needs rights to the partitions, and passes by the parent's policies. |
| The coordinator checks before it publishes | Not built. Only a reader knows which tables its functions have read, and a query's rows leave before that. |
| Each reader locks first and imports the snapshot then | Not built. It proves that the holder lived, and nothing about names or partitions. |
| Each reader compares its own locks with the holder's, and with the snapshot's catalog | **Chosen** (`PostgresMomentCheck`). The check is a condition of the COPY itself, so no name is resolved twice, and it runs again at the end. |

A plain table's reader leaves out partitions that came later, by `tableoid`, so that a source which attaches one every hour can still be loaded.
That was first `tableoid IN (subquery)`, which PostgreSQL builds anew for each partition: with 1,000 of them a load took 1.8 s in place of 0.5. One array of the unwanted ones takes 0.75 s.
A plain table of 3 million rows loads as quickly as before, in 2.1 to 2.3 s against 2.3 to 2.8 s on a loaded host.
The holder was REPEATABLE READ, in which only LOCK comes before the snapshot. Now it is READ COMMITTED and takes its locks by reading no rows, which reaches materialized views and needs only grants on columns.

500 loads of a partitioned table, a view and a view with a function ran while the source was truncated, attached to, refreshed, swapped, vacuumed and restarted, holders were ended and workers were killed.
449 equalled one moment, and 51 failed with 55000 or 58030 and published nothing. A slightly earlier build had no wrong load in 100 through PgBouncer's transaction mode, nor in 100 from a standby.

pgJDBC always sends the JVM's time zone, which hides the source's. The catalogs show a database's and a user's, but the server's only to a superuser, and `log_timezone` is a guess.
So the coordinator's connections take that parameter out of the startup message (`ZonelessStartupSockets`), and the readers are told what the source answered.

## REPEATABLE READ
| Option | Outcome |
|---|---|
| AS OF the time of BEGIN | Not built. A coordinator's clock that is ahead of the catalog's names a moment that has yet to come. |
| The highest version at BEGIN | Not built. A transaction's tables may get their versions when they are written, and are published later. |
| Pin every table at BEGIN | Not built. It costs in proportion to the catalog. |
| The history's serial number | **Chosen.** A commit's entries all lie on one side of it, and nothing is held. |

The past of a table takes the right to read it, so one that is read only through another's view fails with 40001 once it has changed. Writes are refused, since nothing checks them against the snapshot.
