# `to_json(t.*)` read rows with only UPDATE or DELETE

**Scripts.** `access-star-reads-rows-without-select`

**Found by.** A model that tested rights.

**How it showed.** The error of `DELETE FROM t WHERE to_json(t.*)::text::int = 0` quoted a whole row.

**Cause.** `RowChangeAstBuilder.namesColumns` did not count `t.*` as an argument, so SELECT was not required.

**Fix.** It counts now. And unless SELECT [has been checked](access-recursive-with-reads-closed-table.md), the target's columns are not in scope at all.

**Test.** `RowChangeRacesAndRightsTest.aStatementTakesJustThesePrivileges` and `BoundNamesRightsTest.aNameThatTheParserOverlooksIsNotBound`
