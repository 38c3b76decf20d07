# What a new hunt in external files tried and found

## Attacked
| Attack | Result |
|---|---|
| 80 random histories of an Iceberg table against a model: columns added, renamed, dropped and widened, specs and orders changed, appends, equality deletes, and every snapshot filtered and grouped (`IcebergEvolutionTest`) | [An INSERT made other rows vanish](external-iceberg-append-spoils-partitions.md), and [old snapshots were refused](external-iceberg-old-snapshot-refused.md). With the fixes, those three histories and 25 new ones held. |
| Nine partition specs under 25 conditions with extreme constants, against a stored table, and decimals of other scales under `truncate` | [All files were skipped](external-iceberg-extreme-bound-skips-files.md). |
| Equality deletes by a DECIMAL and a REAL that were widened, through a tag and a branch. INT96 and instants in a session in Tokyo. | Right. |
| Awkward values of 13 types through Parquet, CSV, gzip, zstd and Iceberg and back, in a zone with summer time | [CHAR(n) and NUMERIC changed](external-declared-char-keeps-spaces.md). A Parquet file keeps a NUMERIC's value, with a fixed scale. |
| Odd names of columns, and buckets of seven types | [One refusal](external-iceberg-bucket-name-taken.md). |
| Seven spellings of a part of a Delta table. Folders that disagree with their files, and CSV files that disagree with each other. | Refused or right. |
| A repeated request whose upload was lost | [A false success](external-pending-file-taken.md), by the same cause as the known one. |

## Not bugs
- A symbolic link to a Delta table's partition is read. Like a copy, it is its maker's own choice of files, and no log lies above its URL.
- A gzip file that ends in zeros is refused, although `gzip` takes it. A file whose last members were lost in a crash looks just so.

## Only read
The checks of Parquet's footers and pages, position deletes and deletion vectors, the cutting of CSV files, the listing of folders while they are published, and the limits on planning.

## Runs after these fixes
29 of the 30 original scripts held, and `external-glob-reads-half-published` [cannot tell](external-review.md). `scripts/publishing-faults` struck all 80 steps of the two protocols that had changed, a COPY to a file
and an Iceberg CREATE: 240 of 240 checks held with a kill, and 320 of 320 with a pause. [One of its checks was changed](external-pending-file-taken.md). The runs of [damaged files](external-short-chunk-hangs-workers.md) were not repeated.
