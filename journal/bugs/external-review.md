# What an independent review of these fixes tried and found

## The three scripts that were replaced
| Script | The original, on the fixed code | The replacement |
|---|---|---|
| `external-export-not-synced` | Holds, but only its two controls run: it no longer recognizes any `mkdir` or `unlink`, which now name `/proc/self/fd`. | Shows the bug at 9b87dbd5, with 3 checks. |
| `external-output-not-synced` | Holds. For the same reason, only its check of `stowage export` still means something. | Shows all three faults at 9b87dbd5. |
| `external-glob-reads-half-published` | **Cannot tell.** It holds the first upload to be completed, which is now that of `_INCOMPLETE`, so no data file appears and its own assertion fails. | Holds the first data file instead. At 9b87dbd5 it reads 2,004 of 3,000 rows. |

The replacements keep every check, and the first two also fail if they see nothing. No harmless change lets the originals see again: the marker must be a pending upload to be fenced,
and the names in `/proc` are [the fix for swapped links](access-symlink-race.md).

## Changed tests
The three of `CopyToLocationTest` and the two of `IcebergWriteTest` expected 40003 or a second run, and now require a definite outcome with the same rows, which is stricter. What they no longer
cover is the old rule below cluster version 5; `UnrecordedPublicationTest` has that now. The input of `TextCopyInputSplitterTest` mixed two line endings, which PostgreSQL refuses too.
`S3LocationTest.upload` still requires that its conditional write succeeds, by the call that replaced `putIfAbsent`.

## Attacks
| Attack | Result |
|---|---|
| 44 files with the same rows from PyArrow, Polars and fastparquet: every encoding, both page versions, five codecs, nested columns and empty row groups. 82 files of Apache's parquet-testing. | The same rows or a refusal, as at 9b87dbd5, except for an INT96 that is out of range and is now refused. |
| Small files that expand hugely | [A new bug](external-dictionary-copied-for-each-row.md), and [an old one](external-shared-prefixes-fill-heap.md). |
| Two spellings of one folder, with a reader | No read was partial, but [a folder stayed unreadable](external-two-clusters-one-folder.md). |
| Finalizing under a job | [A false definite error](external-finalizing-hides-publication.md). |
| Other writers of a single file | [A false success, and a second delivery](external-touched-file-taken-for-output.md). |
| The limits on planning time | [They refused too much](external-slow-planning-refuses-import.md). The night's workloads read no external files. |
| No hard links | [A new refusal](external-copy-needs-hard-links.md). |
| A store that ignores conditions | [Is now refused](external-store-ignores-conditions.md). |
| Six COPY FROMs at once with lines of 32 MB, on nodes of 640 MB | All succeeded. |
| A paused Iceberg CREATE that wakes after its table was dropped | Creates it again: `external-iceberg-create-after-drop`, which is open for REST catalogs that only create tables. A catalog checks only that the name is free. |

Iceberg's other commits and the listers were only read. The fixes to types, time travel, deletes and CSV were left to [a second review](#a-second-review).

## Jobs that end with "may exist"
[Two of the six cases have been fixed since](external-may-exist.md), and the others cannot be.

## A second review
**Faults at each step.** `FolderPublicationTest` and `FilePublicationTest` kill and pause an owner before each request, in a file system and in a real S3 server.
`scripts/publishing-faults` does so with real processes and a small S3 server in memory, before and after each request. It has been run only in part, at a load of about 100:

| Run | Result |
|---|---|
| Killed, at all 64 steps of a COPY to a file and to a folder | 192 of 192 checks held. |
| Paused, at 8 of the 50 steps of an Iceberg CREATE | 32 of 32 held. |
| Paused, at the first 25 of those steps at once | It stopped at the sixth job, which had failed with 58P01 and published nothing. That step held in the run of 8. |
| Killed and paused, at the 64 steps of COPY and the first 26 of an append, with an earlier form of the script | In each, one COPY failed with 58P01 and left the old output whole. No other check failed. That step held in the first run above. |

All three failures were at the answer to a completed upload, early in a round that took long to set up. The cause, which [was proven and fixed later](external-lost-answer-fails-write.md), is that the answer was held for more than the S3 client's minute before the fault,
so that the client repeated the request. Steps that were held so long were not struck as intended.

**Attacked.** Twelve partition specs were written in a zone other than UTC and read back under 31 conditions, with long, empty and astral texts and dates before 1970. So were equality deletes under
two filters and after widening, tags, branches and times, name mappings, and some 50 CSV files by `read_csv` and both ways of importing. That found [a file listed twice](external-iceberg-file-appended-twice.md),
[a namesake](external-iceberg-namesake-in-file-without-ids.md), [a file that is no CSV](external-other-format-read-as-nulls.md) and [a refused import](external-import-refuses-carriage-returns.md).

Its leads were settled by [a later review](external-later-review.md).
