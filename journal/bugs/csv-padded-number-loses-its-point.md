# A padded number lost its point

**Found by.** A model that tested files and feeds.

**How it showed.** Among decimal commas, `0012.50` became 1250.

**Cause.** Padded numbers had a rule of their own, which deleted every point.

**Fix.** The zeros are dropped, and the rest is read as any number.

**Test.** `CsvWeakEvidenceTest.aPaddedNumberIsReadAsAnyOther`
