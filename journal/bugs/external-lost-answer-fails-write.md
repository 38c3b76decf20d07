# One lost answer of an S3 store failed a COPY to a folder or an Iceberg write with 58P01

**Scripts.** `external-lost-answer-fails-write`

**Found by.** [A second review of the fixes to external files](external-review.md#a-second-review) met the failure, and [a later one](external-later-review.md) proved its cause.

**How it showed.** `scripts/publishing-faults` failed three times, each at the answer to a completed upload. Dropping that answer gave the same error for `_INCOMPLETE`, and for each of the five files of an Iceberg CREATE. Nothing was published.

**Cause.** The S3 client repeats the request, and the store then knows no such upload.

**Fix.** A file whose name is used only once has been published if it is there, and a marker if it names the job's files.

**Test.** The script, which stays: only a real client repeats requests. It also writes a single file with credentials that may only write, and to a store that cannot list uploads, which is now treated alike.

**Changed test.** `FolderPublicationTest` counts the files that appear by any of the methods that publish.
