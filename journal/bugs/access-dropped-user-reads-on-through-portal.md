# A dropped user read on through a driver's cursor

**Scripts.** `access-dropped-user-reads-on-through-portal`

**Found by.** A model that tested rights.

**How it showed.** FETCH was refused, but a suspended portal gave all its rows.

**Cause.** Only FETCH asked whether the user exists.

**Fix.** Resuming a portal asks too.

**Cost.** One read of the catalog for each further fetch, except of `admin`.

**Test.** `JdbcDriverTest.aDroppedUserFetchesNoMoreRows`
