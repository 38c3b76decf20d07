# An attempt to break eleven late fixes

Tested on real clusters at 1b2ea3d8 and 259d1ccb, beside PostgreSQL and a build of 8075b0cb, which has none of these fixes. No node was killed or paused: the faults were cut connections and other sessions' changes.

| Commit | Tried | Result |
|---|---|---|
| a94a1e20 | About 3,500 writes, most of them keyed and sent three times, beside a table that kept moving; COPY; the job API; 13 search paths | No row was lost or doubled. At 1b2ea3d8 a missing table got 53000 under a path of several schemas. ca2404b0 has fixed that. |
| 367f2203 | 54 running COPYs, each beside one change | Find 3. Replacing an altered table by one with the same columns also fails the COPY, with 40001. |
| 5e230fa1 | 90 keyed transactions cut off at their export, and each sent three more times; 28 cases of layouts at COMMIT | Held |
| be5e6a66 | With the next, 454 statements through libpq and 121 through asyncpg, against PostgreSQL; JDBC in six modes | Find 1. Other differences were in the last digits, or with NaN, infinity or values of 38 digits and more. `div('Infinity', 2)` as a parameter gives NaN; it differed from PostgreSQL before too. |
| 238524bb | The same runs, which had 7 queries of the catalogs | Held. Its cost showed: asyncpg takes only a string for a parameter that is written as two types, which PostgreSQL refuses. |
| 197d762a | Over 190 tables with 11 kinds of key, deleted rows and layouts, each split twice | Rows and order held |
| 693d840f | 72 queries that name a table in two ways, beside appends | Held |
| e44c33c9 | 8 forms of options at login, and 13 requests to the job API | Held |
| 3f867aa1 | 14 imports, by the workers and by the command | Held. A file's column that falls on the folder's column is refused with 42701. |
| 65c902fd | Nights with a link on the reader's or the writer's side | Find 2, second half |
| ba4d2b33 | Nights with other spellings of a path | Find 2, first half |

## Finds
1. `sql-asyncpg-round-refuses-float`, caused by be5e6a66. With asyncpg, `SELECT round($1, 2)` fails with 0A000 for a float such as 1234.567. The driver sends all of its digits, which are bound as a DOUBLE, although a NUMERIC was described.
2. `command-run-misses-some-paths`. Since ba4d2b33 a path that begins with `/.` is no URL, as in 9b87dbd5, so a night's reader got the file of the night before. And 65c902fd does not follow a link to a folder that the night has yet to make, so the reader fails.
3. `job-running-copy-fills-replaced-table`, which 367f2203 left. A running COPY fills other columns if its table is replaced by one with another order of columns that has itself been altered.

## Changed tests
Only 197d762a changed or removed one. It reformatted `aPatternIsNoUrl`, and removed the script `job-split-after-drop-reorders-table`. The test in its place is stricter for the bug, since it compares every row,
also descending and for other partitions. It lacks the script's three controls, and runs in memory. The removed script passes unchanged on a real cluster. 9d9374f6 touches no test, and adds none for its change.
The script of 5e230fa1 entered the repository already narrowed to the erasure, and `TransactionsTest` covers the half about layouts.

## Leads left
- A path whose first folder begins with a letter outside ASCII should be missed like the one in find 2. That was only read.
- A coordinator's death while a moved job is sent again, and these fixes at cluster version 4.

This is the report as it was made. [The index](README.md) says which of its finds are still open.
