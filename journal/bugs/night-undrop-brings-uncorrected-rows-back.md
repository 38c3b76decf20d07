# An UNDROP brought the uncorrected rows back

**Found by.** Small cases, compared with one session.

**How it showed.** A load was mended, but the table that the night then dropped and undropped kept the old rows.

**Cause.** A DROP counted as the end of all earlier rows.

**Fix.** Not before an UNDROP. The history has no table that a branch has dropped, so the mend is stale.

**Test.** `NightFormerObjectsTest.anUndropBringsNoUncorrectedRowsBack`
