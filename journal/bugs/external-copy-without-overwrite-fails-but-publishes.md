# A COPY with OVERWRITE false failed, and yet published

**Scripts.** `external-copy-without-overwrite-fails-but-publishes`

**Found by.** A model that tested connectors.

**How it showed.** S3 answered 409 to the repeat of a request that it was still working on, and the COPY said that the file exists.

**Cause.** The refusal was taken as definite, although no file was there yet.

**Fix.** If a file appears while the upload is given up, the job ends in doubt: S3 does not tell whose it is.

**Test.** The script, which needs a store that finishes a request late.
