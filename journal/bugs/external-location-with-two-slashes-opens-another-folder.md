# A location with two slashes opened the folder with one

**Found by.** A model that checked the manual against the product.

**How it showed.** `CREATE LOCATION doubled 's3://b/lake//x'` succeeded, and a grant on it opened `s3://b/lake/x`, which is another prefix in S3.

**Cause.** Reads and writes refuse such a URL, but CREATE LOCATION only made it canonical.

**Fix.** It refuses the URL too. Locations that exist keep the URL that `system.locations` shows.

**Test.** The test of doubled slashes in `FileNamesAndValuesTest`.
