# A new table that was renamed lost its metadata

**Scripts.** `iceberg-renamed-new-table-destroyed`

**Found by.** A model that tested external files.

**How it showed.** After a lost answer it was registered again, and the shared file was deleted.

**Cause.** A free name counted as proof that nothing had been registered.

**Fix.** Settling looks for the commit's property in the catalog's other tables. If it cannot see them all, it registers again but keeps the file.

**Cost.** After a fault, CREATE TABLE loads up to 500 tables, twice. Where the file is kept, a late request could create the table again after it was dropped.

**Test.** `IcebergWriteTest.aTableThatIsRenamedWhileItsAnswerIsLostIsCreatedOnce`.
