# A key's fingerprint of a password was salted without the cluster's identity

**Scripts.** None; it was an open problem.

**Found by.** Not recorded.

**How it showed.** Admin's `SET job_key = 'add ann'; CREATE USER ann PASSWORD ...` had the same salt on every cluster. Guesses could be hashed before a backup was stolen.

**Cause.** The salt was made of the user, the key and the masked text.

**Fix.** It also has the random token of the catalog's origin, which a restore keeps. If the key turns out to be taken, the statement is sent once more with the old salt, so a key from before the upgrade still finds its outcome.

**Test.** `UserAdministrationTest.aKeysPasswordIsSaltedWithTheClusterAndAnOlderKeyIsStillARepeat`.

**Cost.** One read of the catalog for such a statement. It needs cluster version 5.
