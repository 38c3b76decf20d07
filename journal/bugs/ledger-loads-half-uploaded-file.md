# A COPY with a ledger loaded an upload that was under way

**Found by.** A model that tested clients and connectors.

**How it showed.** `a.csv.filepart` was loaded with its cut last line, and `a.csv` was loaded again later.

**Cause.** Such names were refused only beside the finished file.

**Fix.** A ledger passes over a data file's name with such an ending, and any other read of its folder is refused (55000). A URL that spells the ending out reads it.

**Test.** `LedgerLoadTest`.
