# A failed batch kept rows in Iceberg, under a definite error

**Scripts.** `iceberg-failed-batch-keeps-earlier-rows`, `iceberg-failed-commit-keeps-rows-silently`

**Found by.** A model that tested Iceberg.

**How it showed.** An `executemany` failed at its third row with 22P02, which means that nothing was published. The corrected batch stored the first two again.

**Cause.** Such writes are published when they return, and a later error kept its code.

**Fix.** Without a job key, the error has the code 40003 and its own text. So has that of a COMMIT. With one it keeps its code: the key prevents the doubling, and 40003 would have the client send the failing message for ever.

**Test.** `IcebergWriteTest.aMessageThatFailsAfterAnAppendGetsNoDefiniteError`, and the script.

**Cost.** A program that catches the former code after such a write must catch 40003.
