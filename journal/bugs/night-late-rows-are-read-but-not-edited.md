# Late rows were read but not edited

**Found by.** A model that tested nights.

**How it showed.** A night that moves rows copied late ones but did not delete them, and one that cleans its source reported late bad rows.

**Cause.** Others' rows in a unit that the night had not changed were an input of its readers, but came after its edits.

**Fix.** If a reader finds such rows, `LateRows` puts their write before the night's first use of the table, so the edits run again too.

**Test.** `NightEvidenceTest.lateRowsThatAreReadAreAlsoMoved` and `andAlsoCleaned`

**Cost.** Running the edit again takes the version before it, so such a night is stale once that has expired.
