# What an independent review of the later fixes tried and found

## Attacked
| Fix | Attack | Result |
|---|---|---|
| All | The 32 original scripts, before the changes below | 31 hold. `external-glob-reads-half-published` [cannot tell](external-review.md). |
| Publishing in S3 | The answer to each completed upload is lost | [Most writes failed](external-lost-answer-fails-write.md). That is the 58P01 that `scripts/publishing-faults` had met. |
| The witness | Credentials that may only write, and a store that cannot list uploads, each with and without a lost answer | The file is written. Without the right to abort, each witness stayed behind, which [is fixed](external-pending-file-taken.md). |
| The witness | Only the pending file is deleted | [A false success](external-pending-file-taken.md), which has been fixed. |
| The provisional table | A crash, after which the job fails | [It stayed](external-provisional-table-left.md), which has been fixed. |
| A late CREATE | Iceberg's own REST server | [Fixed where tables can be registered](external-iceberg-create-after-drop.md). |
| One task's files | An open transaction | [Repair went to and fro](job-compact-transaction-pulls-file-back.md). |
| Erasure after renames | The schema is renamed | [The rows stayed](job-compact-then-schema-rename-keeps-rows.md). |
| Other formats | CSV that starts like one | [It was refused](external-csv-taken-for-other-format.md). |

`scripts/publishing-faults` then ran once, with the fix for lost answers, at a load of about 100. Killed at all 114 steps of an Iceberg append and CREATE, 342 of 342 checks held.
Paused at all 178 steps of those and of a COPY to a file and to a folder, 712 of 712 held.

## Only read
- `stowage.committed.*`: a commit removes those of ended jobs, so one stays only for each job that ended with an unknown outcome, or whose coordinator died just after its end. Each writer sets a key of its own.
- DROP LOCATION is unchanged below version 5, where no job has a publication. `OR REPLACE` may still give a location another endpoint or catalog under the same URL, which rotating a server needs.
- The limits on listing, files that are listed twice, name mappings and carriage returns.

## The leads of [the second review](external-review.md#a-second-review)
- The lost answer and U+FEFF are fixed above.
- A time that ends in `Z` is inferred as a TIMESTAMP, as sql.md says, and has the value that PostgreSQL gives that text in that type. Declared TIMESTAMPTZ, it is the right instant in every zone, which `ReadCsvTest` now checks.
- A folder's name is read in the session's zone, as a cast of that text is. types.md now says so.
- The old snapshot that Iceberg's library refuses [has been fixed](external-iceberg-old-snapshot-refused.md).

## Changed tests
- `scripts/publishing-faults` has the same checks as its earlier form. That one could pass over a job that was slow to reach its turn, and this one fails then. It holds 25 jobs at once, not 30, for at most 50 seconds.
  That kept the 58P01 from showing, although it was a bug of the system; `external-lost-answer-fails-write` now provokes it at every step.
- `IcebergWriteTest.droppingTheLocationEndsAJobWhoseCatalogIsGoneForGood` keeps its check and adds two refusals, so it is stricter.
- The script of the late CREATE is kept unchanged for JDBC, and the one for REST makes the same check, so nothing is lost.
