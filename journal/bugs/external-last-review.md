# What an independent review of the last fixes tried and found

## Attacked
| Fix | Attack | Result |
|---|---|---|
| [No false confirmation](external-pending-file-taken.md) | A consumer and a takeover; a touched old file | [The doubt was far wider than it had to be](external-taken-file-in-doubt.md), and [one false confirmation was left](external-touched-file-confirmed.md). |
| The second run of an undone COPY | A consumer, and another cluster, at one folder | [Rows were delivered twice](external-taken-folder-published-again.md). |
| [The provisional table](external-provisional-table-left.md) | 30 CREATEs with three owners, two of them paused at random requests, and half of the tables dropped before they wake | 106 of 106 checks held. |
| [Extreme bounds](external-iceberg-extreme-bound-skips-files.md) | 210 conditions against a stored table: truncation with a widened column and a changed spec, and years, months, days and hours around 1970 | [A very wide truncation skipped files](external-iceberg-wide-truncation-skips-files.md). |
| [A declared CHAR(n)](external-declared-char-keeps-spaces.md) | 24 conditions on Parquet files whose bounds have trailing spaces | Right. |

The tests of the provisional table, the extreme bounds, the buckets' name and CHAR(n) were each seen to fail without their fixes, and so were those of this review's three fixes of publishing.

## Only read
The merging of manifests, planning by field ids beyond the conditions above, and provisional tables that an earlier build recorded.

## Changed tests
Two of the five checks that had been changed to "may exist" were weaker than necessary, and are restored. The one in `scripts/publishing-faults` now allows the doubt at two steps only.
The two for credentials that may only write cannot be passed without a false confirmation, so their change stands. The open script `external-taken-file-in-doubt` requires what all these no longer do.

## Faults at each step
Real processes had met only the small S3 server in memory, and Iceberg's steps no other store at all. `scripts/publishing-faults` now also takes the real S3 server, and a file system.

| Store | Fault | Steps | Checks that held |
|---|---|---|---|
| File system | Kill | All 152: file, folder, append and CREATE | All |
| File system | Pause | The 16 of a file | 64 of 64 |
| Real S3 server | Kill | The 18 of a file | 54 of 54 |
| Real S3 server | Pause | The 18 of a file and the 48 of a folder | 264 of 264 |

For the other combinations, see the last section. For folders, `FolderPublicationTest` covers them within one process.
The first run in the file system stopped among the CREATEs before its fault, because the held calls took all threads of Iceberg's pool. The script now enlarges that, and CREATE and append were run again.

## Leads
- Under a very wide truncation an INSERT gives a file the partition that the library computes for one of its rows. [Other engines then missed rows](external-iceberg-wide-truncation-hides-rows.md), which is fixed.

## A second review, of this one's fixes
**Found.** [A silent store held up Iceberg tables elsewhere](external-silent-store-stalls-iceberg.md), which is fixed, and [a folder that was taken with its `_SUCCESS` was delivered twice](external-consumed-output-published-again.md), which is too.

**Further runs of `scripts/publishing-faults`.** Pauses at the 36 steps of an append in a file system: 144 of 144 checks held.
Two runs in the real S3 server ended before they started a cluster, since no test's report named its jars.
Kills there at all 64 steps of an append and the first 36 of a CREATE's 64: 275 of 275 checks held. The run was stopped for lack of time, before the last 25 of these had met their late requests.
[All combinations have since been run](../long-runs.md#publishing-with-a-fault-at-each-step).

**Only read.** The marked witness, the file's own version, the folder whose files were seen to appear, and the wide truncation. These leads come from that, and each has since been shown by a test:
- `FilePublication.settle` passes over a failed sync of the folder if the file has moved, and then confirms it. [Fixed](external-unsynced-file-confirmed.md).
- In S3 any failure to list the witness's parts counts as no mark, so a passing one may end a job with "may exist". [Fixed](external-mark-hidden-by-outage.md).
- An owner whom the store refuses discards a witness without looking for its mark. If a paused owner has just published the file and a consumer has taken it, the job may run again. [Fixed, but for one step](external-withdrawn-file-published-again.md).
- If somebody empties a folder in S3 while its files appear, the COPY is confirmed, and the rest stay there with neither marker. [It is no longer confirmed](external-emptied-folder-confirmed.md).

**Changed tests.** `FilePublicationTest` is as strict as it can be. The confirmations that it no longer requires are of states that a deleted pending file leaves too, and the open script `external-taken-file-in-doubt` requires them.
`scripts/publishing-faults` still requires every job's rows exactly once. It allows the doubt for each job held after its file was taken and before a mark was seen, so a build that never marked would pass it;
`aFileThatWasTakenAwayHasBeenPublished` would not. The larger pool changed a limit after a failed run, and that run had shown a real bug, which now has its own script.
It may stay, since the script holds 25 jobs in one location on purpose, and no fault had been made or checked when it stalled.
