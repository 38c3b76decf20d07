# A file's copy with an unusual ending doubled its rows

**Found by.** The model that made folders with `a.csv~` an error, by reading.

**How it showed.** A folder with `a.csv` and `a.csv.old` gave each row twice.

**Cause.** Only nine endings were known as those of copies.

**Fix.** Any word after a data file's name counts, if that file is there too. A number is taken for a rotated log, and read.

**Test.** `CsvTwoReadingsTest.aBackupBesideItsFileDoesNotDoubleTheRows`.

**Cost.** A folder with `a.csv` and an `a.csv.gz` of other rows needs a URL for each.
