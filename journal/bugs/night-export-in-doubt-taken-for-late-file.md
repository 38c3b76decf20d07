# An export in doubt is taken for a late file once its URL is corrected (open)

**Found by.** A model that tested the last fixes of nights and eviction.

**How it showed.** A COPY into the night's own input ended with 40003. Its URL was corrected, the load ran again on that export, and its rows were doubled with the exit code 0.

**Cause.** Withdrawn COPYs are known by their receipts, and one whose outcome is unknown has none.

**Fix.** **None,** and none was tried. Its URL is in the job's recorded text.

**Test.** The script of this name, an expected failure.
