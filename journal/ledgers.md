# Each file is loaded once, by a ledger

**In short.** A COPY from a folder adds the names of its new files to an ordinary table, in the transaction of their rows. **The invariant:** a source's rows and its position are published together, once.

## The problem
After a third file had reached a folder in MinIO, the same night was stale, and the next left 500 rows for 300. No column gave a row's file, and an empty folder was an error.

## Options
| Option | Outcome |
|---|---|
| Keep loaded names in the catalog | Not built. It grows with every file ever loaded, and needs its own rights, backups, expiry and way to load a file again. |
| Remember only the latest name or time | Not built. A late file with an early name or time would be lost in silence. |
| One job that anti-joins the files with the ledger | Not built. It would open every file to learn the columns, and a job writes one table. |
| Private jobs of one transaction, with the ledger as a table | **Chosen.** Its key makes racing loaders conflict, and DELETE loads a file again. |

The steps are one write to the transaction (`LedgerLoad`), so a job key stands for the COPY's text, and a repeat does not depend on what the folder has by then.
The ledger was written first, so that a loser found out before it read any rows, but then a bad file left a write that no savepoint could undo. So it is written last. The rows come from just the listed versions, and that step's record is abridged, since another coordinator that ran its text would read every file.
The ledger was first created by the search path. Since each user has a schema, two accounts then got a ledger each, and loaded every file twice. So it lies beside its table.
ON CONFLICT is used for the ledger because it refuses a table without the key, to which two transactions could both append.

## What it costs, and what was checked
A load is a listing, a query of the ledger between the least and the greatest listed name, an INSERT for each 10,000 new files, the load itself and a COMMIT. With no new file it writes no row.
`MinioLocationTest` stops a loader before its requests to the catalog in turn, adds a file and runs a rival, with and without declaring the first one's coordinator dead. Every file's rows were stored once.
That was repeated with `-Dledger.stride=1` once [rows could be held](held-rows.md), with the same result.
