# A keyed query's repeat got the rows of a location after a REVOKE

**Scripts.** `access-repeat-reads-revoked-location`

**Found by.** A model that tested rights.

**How it showed.** The kept rows of a file and of an Iceberg table were returned again, while those of a table were withheld.

**Cause.** A kept result named only the catalog's objects as its sources.

**Fix.** It also names the URLs and Iceberg locations that its plans scanned. A repeat needs SELECT on a location for each. A result that an earlier release kept has no such list, and lasts a day at most.

**Test.** The script, for a query alone and in a transaction.
