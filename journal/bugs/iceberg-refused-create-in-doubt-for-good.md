# CREATE TABLE ends in doubt if a 504 is followed by a refusal

**Scripts.** `iceberg-refused-create-in-doubt-for-good`, which is expected to fail.

**Found by.** A model that tested external files.

**How it shows.** The job ends with "its output may exist".

**Cause.** The first registration may have been carried out, or may still be.

**Why it is not fixed.** The proposal was to delete the metadata file, so that a late request fails, and then to ask whether the table exists. But the first request may have
succeeded, and its table have been [renamed](iceberg-renamed-new-table-destroyed.md). Or the server may have read the file, and be about to record it. The job sees the same answers
in all three cases. In those two, the deletion would leave a table unreadable, after a definite error. This was reasoned out, and not built.
