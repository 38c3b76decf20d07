# COPY with EMPTY_ROWS false dropped rows of empty texts

**Found by.** A model that tested the fixes to files, before any release had them.

**How it showed.** The row `"",""` was passed over.

**Cause.** The reader asked one tokenizer whether the line had quotes, and another had read it.

**Fix.** There is one tokenizer.

**Test.** `CopyFromUrlTest.emptyTextsAreNoEmptyRow`
