# A change of a table of very many files held up the whole catalog

**Found by.** A model that read the code. [Another measured it](history-leads-of-d6fb2cd8.md#how-long-the-catalog-is-held-up) with up to 550,000 files.

**How it showed.** With 50,000 files, another client's COMMENT waited 0.32 of the 0.37 seconds that a TRUNCATE took. The longest wait at 550,000 was 34 seconds, at a load of 100. No job failed.

**Cause.** Each such statement is one command, which moves the records of all files under the catalog's lock.

**Fix.** The history takes the table's lists by reference, and packs them in later steps if it needs the heap. Each statement is still one command, so nothing ever meets a table that is half moved. [The figures](../catalog-costs.md#commands-that-hold-up-the-others).

**Test.** `LargeManifestTest.theHistoryTakesAndGivesBackALargeTableWithoutWalkingIt` counts what those commands allocate. The script compared two times, and all its five checks held when it was removed.

**Left.** A COMMIT of thousands of tables is still one long command: `transaction-of-many-tables-holds-up-catalog`.
