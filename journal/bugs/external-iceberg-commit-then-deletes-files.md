# An Iceberg INSERT deleted the files of its own snapshot

**Scripts.** `external-iceberg-commit-then-deletes-files`

**Found by.** The review before the fixes began.

**How it showed.** The answer to its commit was lost, and so was the connection that should have read the table afterwards.

**Cause.** The library's repetition of the commit was refused, and a failure to read the table was taken for no snapshot. A REST catalog's 503 did the
same.

**Fix.** Once a commit has been sent, a failure is definite only if the table was read afterwards and lacks it. Files are deleted only after the
description of the commit is gone and the catalog has confirmed that no other coordinator has the job. [Publishing](../external-output.md#publishing)
has the protocol.

**Test.** `IcebergWriteTest.aRefusalDeletesNoFileUnlessTheTableCanBeRead`

**Cost.** Each commit writes a small file beside the table's metadata, and deletes it afterwards.
