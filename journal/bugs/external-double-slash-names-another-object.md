# Two slashes in an S3 key became one

**Scripts.** `external-double-slash-names-another-object`

**Found by.** A model that tested external files.

**How it showed.** `read_csv` read another object, and an Iceberg catalog named a missing file.

**Cause.** `ExternalUrls.canonical` drops empty segments, as is right in a file system.

**Fix.** `ExternalUrls.literal` refuses such a URL in reads, COPY and Iceberg writes. Iceberg's reads still shorten it, so tables that were written so stay readable.

**Test.** `FileNamesAndValuesTest.twoSlashesInAKeyAreRefused`.
