# A folder that was partitioned by an empty text could not be read

**Found by.** A model that tested files and feeds.

**How it showed.** `read_csv` failed with 22P02 on COPY's own output.

**Cause.** The column's type came from the files, where an empty cell suits any type, and the folder `code=` was then cast to it.

**Fix.** A column that has such a folder is TEXT.

**Test.** `CopyFromUrlTest.aFolderThatIsPartitionedByAnEmptyTextReadsBack`
