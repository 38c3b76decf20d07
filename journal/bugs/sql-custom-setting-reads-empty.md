# A client's own setting read as an empty text

**Scripts.** `sql-custom-setting-reads-empty`

**Found by.** A tester of the clients and connectors.

**How it showed.** After `SET app.tenantId = '5'`, `current_setting('app.tenantId')` gave ''. So did a name that nobody had set.

**Cause.** SET folded the name's case and the function did not, and every name with a dot had the value ''.

**Fix.** Such names are folded where they are looked up. One that the session has never set is 42704, as in PostgreSQL.
A review of this fix found that `current_setting(name, true)` was NULL after RESET. It now asks the same list of names, and gives ''.

**Test.** `SessionValuesTest.aClientsOwnSettingIsKnownInAnyCaseOnceItHasBeenSet` and `SessionSettingsTest.aClientsOwnSettingIsEmptyAndNotMissingAfterReset`.

**Cost.** None.
