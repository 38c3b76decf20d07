# Two backups of the catalog to one file shared a draft

**Found by.** A model that tested backups and history, from the code.

**How it showed.** In a race, one failed with a FileAlreadyExistsException. By the code, one could also publish the other's unfinished bytes, or an image whose files the other had released.

**Cause.** Both wrote `FILE.part`, and nothing ordered their renames.

**Fix.** Each has a draft of its own, and deletes the others' before it pins anything. So the earlier one fails.

**Test.** `CatalogServerTest.overlappingBackupsToOneFileLeaveAWholeOneWhoseFilesAreKept`.
