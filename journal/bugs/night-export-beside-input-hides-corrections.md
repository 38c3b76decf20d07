# An export near an input hid the corrections of that input

**Found by.** A model that tested the operator's tools.

**How it showed.** A night read `in/*.csv` and later wrote `in/out/report.parquet`. Corrected and late files went unnoticed, with the exit code 0. So they did where a URL was computed under a transaction's own time zone.

**Cause.** The guess that orders jobs by the starts of their URLs also decided which inputs were left out of the fingerprint, as a whole. The fingerprint was taken without the transaction's settings.

**Fix.** The guess now only picks the COPYs that the coordinator is asked about. `NightListing` lists the input, and gives the files of each such target a fingerprint of their own, which counts until that COPY may have been published. Only a COPY whose files are among the input's makes the job stale. The fingerprint follows a transaction's SETs.

A first fix took the files from a plain EXPLAIN. That fails once a Parquet export lies in a folder of CSV, or a consumer has taken the only file, so an unchanged night was stale. It also missed the correction of a file whose COPY had failed.

**Test.** `NightWatchesTest.anExportNearAnInputHidesNoChange` and the two after it, and the first four of `NightChangesTest`

**Cost.** A second listing of such an input. Beyond 200 spellings of possible targets for one input, all are taken to write it, so its job cannot run again.
