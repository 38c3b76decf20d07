# A refused file was loaded with NULLs beside a good one

**Found by.** A model that tested files and feeds.

**How it showed.** A delivery with `kg` in place of `kilos` failed the COPY until the next one arrived, and was then recorded in the ledger without its weights.

**Cause.** Planning asked only that some file has each column.

**Fix.** For a COPY, the reader of each file requires each column that no folder gives. In JSON, some line of the file must have the key.

**Test.** `CopyFromUrlTest.aFileThatLacksAColumnIsRefusedBesideOneThatHasIt`. `LedgerLoadTest.aFileThatLacksAColumnIsRefusedAloneAndBesideTheNext` has a ledger.

**Cost.** A feed whose older files lack a column needs a COPY with a list of columns for those.
