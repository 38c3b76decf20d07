# A REGROUP meets an internal error after a plain index (open)

**Scripts.** `job-regroup-fails-inside-after-plain-index`

**Found by.** A model that tested the fixes of the catalog.

**How it showed.** CREATE INDEX and an INSERT during a background REGROUP made it start again. The rows stayed right.

**Cause.** `hasTypesOf` refuses the ids that the index gives the fields, although they equal the positions.

**Fix.** None yet.

**Test.** The script, as an expected failure.
