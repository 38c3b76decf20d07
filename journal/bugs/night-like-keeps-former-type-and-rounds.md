# A late load was rounded into a table made LIKE its former source

**Found by.** A model that tested the operator's tools.

**How it showed.** The source's type had been corrected. The night exited with 0.

**Cause.** [That of the view](night-view-reads-swapped-out-source.md): LIKE and WITH NO DATA left no read in the receipt.

**Fix.** The same.

**Test.** `NightReceiptsTest.aLateLoadFindsATableWithItsSourcesCorrectedTypes`
