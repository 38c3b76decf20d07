# `stowage sql` changed the bytes of a binary COPY

**Scripts.** `session-sql-garbles-binary-copy`

**Found by.** A model that tested clients.

**How it showed.** 200 and 201 became the same bytes, and the command exited with 0.

**Cause.** Every COPY TO was decoded as UTF-8.

**Fix.** The binary formats are written as bytes.

**Test.** `SqlCommandInputTest.aBinaryCopyKeepsItsBytes`
