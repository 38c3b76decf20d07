# A change of a table of very many files holds up the whole catalog (open)

**Found by.** A model that read the code. [Another measured it](history-leads-of-d6fb2cd8.md#how-long-the-catalog-is-held-up) with up to 550,000 files.

**How it showed.** With 50,000 files, another client's COMMENT waited 0.32 of the 0.37 seconds that a TRUNCATE took. The longest wait at 550,000 was 34 seconds, at a load of 100. No job failed.

**Cause.** Each such statement is one command, which moves the records of all files under the catalog's lock.

**Why it is left.** Nothing was built. The statements are atomic because they are one command. In steps, garbage collection, repair, quotas and snapshots would each meet a table that is half moved,
and a mistake there deletes files, where the bug only costs time.

**Test.** The script of this name. It compares two times, so either outcome is accepted.
