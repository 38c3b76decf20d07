# An export near an input hid the corrections of that input

**Found by.** A model that tested the operator's tools.

**How it showed.** A night read `in/*.csv` and later wrote `in/out/report.parquet`. Corrected and late files went unnoticed, with the exit code 0. So they did where a URL was computed under a transaction's own time zone.

**Cause.** The guess that orders jobs by the starts of their URLs also decided which inputs were left out of the fingerprint, as a whole. The fingerprint was taken without the transaction's settings.

**Fix.** The guess now only picks the inputs whose files the coordinator lists one by one. Of those, just the files at or below a later COPY's target are left out, and only they make the job stale. The fingerprint follows a transaction's SETs.

**Test.** `NightWatchesTest.anExportNearAnInputHidesNoChange`, and the two after it

**Cost.** A line of EXPLAIN for each file of such an input. A job is stale once a file that it read, and that the night then replaced, has been taken away.
