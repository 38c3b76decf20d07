# A snapshot saw every commit after a restore of the catalog

**Found by.** A model that tested the operator's tools.

**How it showed.** A REPEATABLE READ transaction that stayed open through `catalog restore` went on without an error, and read the present.

**Cause.** The restored history counted from 1 again, so the snapshot's number lay in its future.

**Fix.** It begins far beyond any number that the forgotten history can have given out, as jobs and versions do. The transaction then fails with 40001.

**Test.** `BackupAndRestoreTest.aRestoredHistoryBeginsAfterTheForgottenOne`
