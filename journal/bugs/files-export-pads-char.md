# An export by the client padded a CHAR(n)

**Scripts.** `files-export-pads-char`

**Found by.** A model that tested external files.

**How it showed.** `code = 'ab'` found nothing in the file.

**Cause.** Rows are padded for every client.

**Fix.** The export casts such columns to TEXT.

**Test.** `ImportAndExportValuesTest.aCharIsExportedWithoutPadding`.
