# IF NOT EXISTS and `import` hid a shared table

**Scripts.** `session-if-not-exists-hides-public-table`

**Found by.** A model that tested clients.

**How it showed.** An ordinary user's later INSERTs went to a new table of her own.

**Cause.** Only OR REPLACE looked beyond the first schema of the path.

**Fix.** While that is `"$user"`, IF NOT EXISTS finds what the name means. `import` refuses a name that means a table already.

**Test.** `ClosedByDefaultTest.ifNotExistsFindsTheSharedTable`. The script stays for `import`, which needs an ordinary user's login.
