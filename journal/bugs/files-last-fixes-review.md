# An attempt to break eight of the last fixes

Tested on real clusters from 1db6ddaf to 68f9eb18, beside PostgreSQL, 9b87dbd5 and the command of 259d1ccb. No node was killed or paused: the faults were other sessions' changes, a producer of files and a lack of memory.

| Commit | Tried | Result |
|---|---|---|
| ab9951ef | 54 queries that name a folder or an Iceberg table in three ways, beside a producer and 95 appends; transactions; 13 runs of nights with Iceberg tables; its scripts for the abort and the listing | Held. A night does not order jobs that reach one table through two locations, which is known. |
| 83812910 | 28 running COPYs of text, with and without a list of columns, each beside one change | Held |
| 1f81e8f9 | 28 statements through asyncpg, up to six times each, in and outside a transaction, while rows, files and settings gained places | Held, with no needless 0A000. JDBC was not run. |
| 1db6ddaf | 60 tables of 9b87dbd5 with 20 subpartitionings, upgraded, filtered, and a subpartition dropped | No row was hidden, and the recorded cost showed. Its four rare forms were only read. |
| 0f3cca39 | 17 statements with 38 values through asyncpg, against PostgreSQL | It mends `round($1, 2)` and `trunc`, but see find 2. Digits beyond the 37th are cut with no error, so a number of 35 whole digits can round down instead of up. |
| f24949ec | Nights with patterns, chains and loops of links, and a long text | Finds 1 and 3 |
| bc332a22 | 1,197 small statements beside large ones, and a full share | Find 4. The wait also ignores `statement_timeout`, and lasts 30 s beside another user's large statement too. |
| e0c0e242 | 582 pairs of overlapping URLs, in a file system and in S3, with links and hidden files but no producer | Held |

## Finds
1. `command-run-takes-shared-pattern-for-url`, caused by f24949ec. If an export and the later file that replaces its table both have a text such as `'/$'`, `'/+'` or `'/%'`, the export gets the rows of the night before, and `run` exits 0. With `'/api/%'` it did so before too.
2. `sql-asyncpg-float-beside-numeric-fails`. With asyncpg and the float 1.19, `price < $1`, `price * $1` and `round($1::numeric, 2)` get 22003, and `div($1, 1)` gets 0A000. PostgreSQL and 9b87dbd5 answer. By the code, 8deecf75 and be5e6a66 caused it.
3. `command-run-crashes-on-long-literal`, caused by f24949ec. A text of 530 KB that begins with a slash, such as a JPEG in base64, ends `run` with a StackOverflowError before any job has run.
4. `limits-small-statement-refused-at-once`, which bc332a22 left. A message of over 16 KB still gets 53000 at once while large statements hold its user's share.

## Changed tests
Only 83812910 changed what a test demands. Its case of RENAME COLUMN now demands 40001 and an empty table, where it demanded the row. That is as exact, and the two new cases make the test stricter against misplaced values.
But it is not as strict in what must succeed: the old case was right, and a COPY that worked is now refused. The journal records that as the fix's cost, and no promise of the saved list is broken by it.

## Leads left
- An old table that is subpartitioned by `to_date(...)` refuses DROP SUBPARTITION after the upgrade, since that function is built from regular expressions. The list of corrected functions does not name it.
- A reader does not wait for a later file that creates its Iceberg table if both read one external file. That follows the documents, but the write does not change that file.
- With asyncpg, `SELECT round($1, 2), $1` gets 0A000 even for 1.25, where 9b87dbd5 and PostgreSQL answer.
- REST catalogs, and a coordinator's death during an abort in S3, were not tried.

This is the report as it was made. [The index](README.md) says which of its finds are still open.
