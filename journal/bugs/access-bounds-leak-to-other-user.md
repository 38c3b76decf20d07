# A new range table took over the bounds of another user's table

**Scripts.** `access-bounds-leak-to-other-user`

**Found by.** The review before the fixes began.

**How it showed.** A user who guessed one declared bound of a closed table got all its grown bounds as the slices of her own, and read them in a copy's layout. Also, SELECT on a table showed its bounds without USAGE of its schema.

**Cause.** `FindLayoutsWithSameRouting` looked at the tables of all owners. `SystemTableVisibility` looked only at grants on the table.

**Fix.** The query names its user, and both use `AccessControl.mayRead`.

**Test.** `HiddenRowsTest.aNewTableTakesSlicesOnlyFromTablesThatItsUserMayRead` and `boundsTakeUsageOfTheSchemaToo`.

**Cost.** The query's field `reader` needs cluster version 5. Until then only `admin` adopts slices, so other users' new range tables may need an exchange to join tables with other bounds.
