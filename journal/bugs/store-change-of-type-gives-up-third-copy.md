# ALTER COLUMN TYPE turned three copies into two

**Found by.** A model that checked the same fix for changes of layout.

**How it showed.** Beside a full disk, the converted table was published with two copies.

**Cause.** The rule that a rewrite keeps the number of copies left out `ConvertFields`.

**Fix.** It is under [the same rule](store-background-rewrite-gives-up-third-copy.md) as a user's change of layout.

**Test.** `HousekeepingFaultsTest.aChangeOfTypeKeepsTheThirdCopy`

**Cost.** It waits for its third copies, and fails with 53000 if a third machine is up but none takes them.
