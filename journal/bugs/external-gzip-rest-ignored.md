# Damage at the start of a gzip member dropped all later rows

**Scripts.** `external-gzip-rest-ignored`

**Found by.** The review before the fixes began.

**How it showed.** A file of 200 rows gave 100, with no error.

**Cause.** The JDK's reader takes a header that it cannot read for the end.

**Fix.** `StrictGzipInputStream` requires that members cover the file. Our own zstd files now have a checksum too.

**Test.** `DamagedFilesTest.aGzipFileIsReadToItsLastByte`

**Cost.** A gzip file that is padded with zeros is refused, since it cannot be told from one whose end was lost.
