# Folders of Iceberg, unfinished outputs, second downloads and Spark's instants gave wrong rows

**Found by.** A model that compared the manual with other systems' bug reports.

| How it showed | Fix | Test |
|---|---|---|
| `read_parquet` of an Iceberg table's `data` gave deleted rows. | `ForeignFolderCheck` refuses all below a folder whose `metadata` has a file with one of Iceberg's names. | `ReadParquetTest.anIcebergTableIsRefusedByAnySpelling`, and `RemoteStoreTest` for S3 |
| A part of an output with `_temporary` and no `_SUCCESS` was read. | It refuses the files in that folder and in its `name=value` folders. | `anOutputThatSparkHasNotFinishedIsRefusedByAnySpelling` |
| `a.csv` beside `a (1).csv` gave each row twice. | `DuplicateFileCheck` compares the bytes of files with such names. | `aSecondDownloadIsKnownByItsBytes` |
| Spark's INT96 shifted when it was cast outside UTC. | It is a TIMESTAMPTZ if the footer has Spark's keys. | `DeclaredFileTypesTest.anInt96OfSparkIsAnInstantUnlessItIsDeclaredOtherwise` |

**What was not chosen.**
- Any `*.metadata.json` as the sign of Iceberg: other programs describe plain files so.
- Refusing all below `_temporary`'s folder: one failed job at a location's root would close the whole location.
- Refusing `_temporary` beside `_SUCCESS`: a speculative task may leave it after the commit. So an append to a finished output is not noticed.
- Refusing downloads by name: rotated logs and each day's `report (3).csv` are data. Comparing whole files would read gigabytes while planning, so 64 KB at each end stand for them. A download whose first rows were corrected is read as another file.
- Every INT96 as an instant: Impala and Arrow store a wall clock in it, which would then shift.

**Cost.** Two more requests for each folder above a URL, side by side, before the listing. Files with a download's name are opened up to three times more. Neither was timed.
