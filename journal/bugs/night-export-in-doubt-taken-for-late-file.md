# An export in doubt was taken for a late file once its URL was corrected

**Found by.** A model that tested the last fixes of nights and eviction.

**How it showed.** A COPY into the night's own input ended with 40003. Its URL was corrected, the load ran again on that export, and its rows were doubled with the exit code 0.

**Cause.** Withdrawn COPYs were known by their receipts, and one whose outcome was unknown had none.

**Fix.** The catalog [enters the target in the receipt](../night-exports.md) when it permits the publication.

**Test.** The script of this name, and `CopyToLocationTest.theReceiptOfAnExportInDoubtNamesItsTarget`.
