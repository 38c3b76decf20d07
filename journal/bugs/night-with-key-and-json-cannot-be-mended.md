# A table with a key and JSON could not be mended

**Found by.** A model that tested nights.

**How it showed.** Once somebody had appended to it, the mend failed with 42883.

**Cause.** Such an append is carried over by EXCEPT ALL, and JSON has no equality.

**Fix.** Those columns are compared as text.

**Test.** `NightEvidenceTest.anAppendWithAKeyAndJsonIsCarriedOver`
