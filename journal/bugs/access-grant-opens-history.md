# A GRANT opened what had been removed before it

**Scripts.** `access-grant-opens-history`

**Found by.** A model that tested rights.

**How it showed.** The grantee read deleted rows, dropped columns and unmasked values with AS OF.

**Cause.** Only the present SELECT was asked for.

**Fix.** A grant records how far the history had come when it was published, after all else in its transaction. It opens the version that was current then, and later ones. So do USAGE of the schema and a move into ALL TABLES. A time would have depended on clocks. Grants from before the upgrade still open all that is kept.

**Cost.** A new field in grants. A REVOKE and a new GRANT close the earlier versions.

**Test.** `HistoryRightsTest`
