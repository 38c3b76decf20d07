# A corrected COPY reads its own earlier export (open)

**Found by.** A model that tested the last fixes of nights and eviction.

**How it showed.** A COPY that merges a folder's files into that folder wrote each row twice once its URL was corrected, with the exit code 0.

**Cause.** A COPY with another URL counts as a new job, and a job's first run is not checked against the night's withdrawn exports.

**Fix.** **None,** and none was tried.

**Test.** The script of this name, an expected failure.

The same model saw these, and wrote no script:

- If an earlier COPY's URL is corrected to outside the input, `--rerun TABLE` still reads the old export.
- `stowage run` repeats a final 40003 for what the code says is ten minutes.
- The repeat of `SET job_key; BEGIN;` a query of a table and a system table`; ROLLBACK; INSERT` gets 40003, "has been committed". The row is stored once.
- If a keyed transaction has that query and `SELECT 1`, and is committed, the INSERT after it has no key, and its repeat runs again.
