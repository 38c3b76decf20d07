# A backfill was stale because of its own later exports

**Found by.** A model that tested the changes to how nights watch their inputs.

**How it showed.** Each date read yesterday's folder of a lake and exported today's. When the backfill was repeated or continued, its first date was stale.

**Cause.** Since inputs near an export are watched, only the files of that date's own COPYs were left out of the fingerprint.

**Fix.** If the fingerprint differs, it is taken again without the exports that the receipts of later nights of the same files name. If it is then as before, nothing else has changed. [Beyond 200 exports](night-unchanged-but-stale-beside-its-exports.md) the job is still stale.

**Test.** `NightChangesTest.theExportsOfLaterDatesAreNoCorrection`

**Cost.** One more listing of such an input for each date that is done.
