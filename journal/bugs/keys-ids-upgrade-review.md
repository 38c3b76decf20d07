# An attempt to break key claims, ids, erasure, the closed cluster and the upgrade

A model that wrote none of this code read it at 9380ee1a, and sent statements to real local clusters of three workers through psycopg2, psycopg and asyncpg.
JDBC was used only through `ResentBatchTest`. No faults were injected, except for one kill before an upgrade.

## Fixed
| What was sent | What happened | Cause, and fix | Test |
|---|---|---|---|
| Under a used key, other work: an INSERT and then CREATE USER | The user was created, and COMMIT then said 22023. A COPY to a URL takes the same path, and would have lacked the skipped writes. | A replay sent each such statement under `k (part n)`, and that key was free. It now runs none whose key has no job. The error is 40003, since a true repeat also gets there once the part's key has expired. | `KeyClaimsTest.aReplayRunsNoStatement...` |
| A query, CREATE USER and an INSERT in one keyed transaction, twice | The repeat's query silently counted 2 rows, where the first had counted 1 | The statement takes over the key, and the rows that had been kept were dropped. They now travel with its job, and the catalog keeps the results of any job that succeeds. | `KeptRepliesTest.theQueriesBefore...` |
| A keyed `executemany` of 150 rows, and then a write without parameters or key | After a repeat, the write was refused with 22023 | Any write continued a long part. One batch's statements all have parameters or all have none, so the other kind now ends it. | `ResentBatchTest.aLongBatchEnds...` |
| DROP USER of a user with a table in her schema | `still owns table "ann."`, with advice that cannot be followed | The message now says that her schema is not empty. | `ClosedByDefaultTest` |

## Open
Both come from [where a batch ends](../key-claims.md#where-a-batch-ends), and pull in opposite directions.

- **`outcome-later-write-taken-for-part`.** A keyed `INSERT ... $1` is repeated, and the same statement then runs without a key. With the value that followed the first sending, it is
  acknowledged and skipped. With another, it gets 22023. So do later runs, for as many parts as the first connection had. The same holds for any write of the same kind after a keyed
  message or batch of 100 statements. At cbe1aa43 these writes had no key, and ran. asyncpg's pool is safe, since it sends RESET ALL.
- **`outcome-key-covers-first-page`.** psycopg2's `execute_values` sends one INSERT for each 100 rows. Under autocommit, 250 rows that were sent twice became 400.

| Option | Verdict |
|---|---|
| End the batch at the first part that is refused | A resent batch whose rows hold a timestamp would get one error, and store all other rows twice. |
| Go on after a short part only for psqlODBC | It would close the first bug for all other drivers. It needs a sure sign of that driver, and takes the cover from programs that loop. Not tried. |
| Go on after an INSERT of 100 rows | It closes the second bug at the default page size, and widens the first. |
| Let the client say that a key is for a batch, and refuse a doubtful write otherwise | It guesses nothing, but programs have to change. Not tried. |

The second and third options were then [built, in narrower forms](../key-claims.md#where-a-batch-ends). `ResentBatchTest` has both cases as they stand above, and the two scripts now show what is left.

## What held
- **Keys.** Four clients sent 25 keyed transactions with temporary tables at once, and 25 rows were stored. Also: values that cannot be bound, savepoints around errors and CREATE USER, a temporary table
  that hides a published one in either sending, cursors, one query with other parameters, and 15 kinds of kept values in text and binary. A key that came after 400 large statements of
  a pipeline stored nothing twice, and its repeat got 40003. A new user of an old name gets none of the old one's rows.
- **Ids.** About 25 cases of swaps, DROP and CREATE of one name, renamed schemas and swapped columns, within and beside transactions. No grant or comment passed to a new table, and each view
  followed its table, or its transaction failed.
- **Erasure.** 35 sequences of DELETE, UPDATE, DROP COLUMN or ALTER TYPE with COMPACT, beside transactions, cursors, splits and second layouts. A value that was found in three of the workers' files without
  COMPACT was in none 10 to 25 s after it.
- **The closed cluster.** Unqualified CREATE OR REPLACE never hid another's table. `run`, `import` and DROP USER beside open transactions behaved as described.
- **The upgrade.** A cluster of cbe1aa43 was killed with an open keyed transaction, temporary tables and a running keyed job. 29 queries of its tables, views on views, defaults, grants and
  comments differed only as the changelog says, and the job's row was stored once. A cluster that went from version 4 through 5 to 6 erased the columns that each of two releases had dropped, once it was finalized.

## Seen, and left
- The repeat of a query gets its kept rows after a REVOKE. The user had the right when they were read. The manual now says so.
- As in PostgreSQL, an ordinary user's `CREATE TABLE IF NOT EXISTS t` makes her own `t` although `public.t` exists, and hides that from then on. So does `import t` without `--append`.
- A view in a transaction, or a temporary one, whose table was dropped and created again, says that the table "was replaced by one without the column".
- A dropped column's value was still in the catalog's snapshot from before the DROP, probably among its statistics. Erasure reaches only the workers' files.
