# Cold years stay queryable

**In short.** COPY writes `name=value` folders, a view reads files with its owner's right, and more types skip row groups.

## The problem
Synthetic sensor data took 52 MB in three copies and 4.8 MB as Parquet. But no view could read files, and a query for one day of an export scanned 20 million rows instead of 200,000.

## Folders
| Question | Chosen | Instead of |
|---|---|---|
| Which task writes a folder | Rows are sorted by the folders' columns, so a task has one file open and a folder has few. | Leaving rows in place, which moves nothing, but writes a file for each task and value |
| Whether the files keep those columns | They do. From its folder alone, the text `2020` would come back as a number. | Hive's way, which saves a few bytes for each row group |
| Which files OVERWRITE may delete | A file's name has its depth, so only those of a COPY to the same URL count. | Any part below the folder, which would have deleted the outputs of COPYs to its subfolders |

Publication is the same as for any folder, and `FolderPublicationTest` stops it at every step with subfolders too. A new folder does not appear by one rename, as a flat one does in a file system.

## Views
A call in a view is a table of another name than the same call in its reader's statement, so the owner's right cannot serve both.
At first a reader could spell that name as a quoted identifier, and so read any file with the owner's right. No identifier may now contain the mark of such a name.
The stored text has each call in canonical form, with its columns. Without those, a later file with its columns in another order would have changed what `*` means, with no error.
A computed URL is refused, because whether the reader may see the files must be known before the view is bound. A night orders and lists the files of the views that a job reads.

## Row groups
Only integers, dates and timestamps in microseconds had been used. For text, decimals, times and timestamps in other units, a query for one value now scans 2,048 of 10,240 rows in `ColdYearsTest`.
The deprecated bounds of bytes are still ignored, since old writers compared them as signed.
