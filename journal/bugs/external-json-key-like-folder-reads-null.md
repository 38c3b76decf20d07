# A key that resembled a folder's column was NULL

**Scripts.** `external-json-key-like-folder-reads-null`

**Found by.** A model that tested external files.

**How it showed.** `Region` under `region=EU` lost its values.

**Cause.** Keys were first matched with the columns that are not stored, which include the folders'.

**Fix.** An exact name comes first, and the folders' columns are left out.

**Test.** `FileNamesAndValuesTest.aKeyThatResemblesAFoldersColumnKeepsItsValues`.
