# `OVERWRITE false` was ignored for a single file

**Scripts.** `files-copy-replaces-foreign-file-unasked`

**Found by.** A model that tested external files.

**How it showed.** A COPY replaced another program's file.

**Cause.** `CopyToSink` looked at the option only for folders.

**Fix.** The COPY fails if the file exists at its start or before it publishes, and publishes with `If-None-Match` or a hard link. The publication records that as its
replaced version, so a later owner does the same.

**Test.** `FilePublicationTest.aFileThatMayReplaceNoneSparesOneThatArrivesAtTheLastMoment`, and `FileNamesAndValuesTest.overwriteFalseSparesAFile`.
