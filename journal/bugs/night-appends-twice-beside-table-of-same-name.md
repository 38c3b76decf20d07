# A night appended twice beside a work table of the same name

**Scripts.** `night-appends-twice-beside-table-of-same-name`

**Found by.** A model that tested nights.

**How it showed.** `public.orders` had its rows twice.

**Cause.** An unqualified CREATE counted as making that name anew in every schema of the path.

**Fix.** `FootprintResolver` gives each name one meaning. See [the design](../night-receipts.md).

**Test.** `NightReceiptsTest.anAppendWhoseInputHasChangedIsStale`
