# One login in a few hundred with asyncpg failed

**Scripts.** `access-asyncpg-login-fails-at-random`

**Found by.** A tester who met it while trying to break other fixes.

**How it showed.** Of 780 logins with asyncpg 0.27 and the right password, 6 failed, with the driver's "Incorrect padding" or a like error, or with 28P01.

**Cause.** The server's part of the SCRAM nonce is drawn from all printable signs, so it may hold `s=`, or `i=` and a digit. That is allowed, but asyncpg searches the whole challenge for those,
and takes a part of the nonce for the salt or the count. PostgreSQL's nonce is in Base64. The release before draws it likewise.

**Fix.** The nonce is 18 random bytes in Base64, which has no `=`.

**Test.** `ScramAuthenticatorTest`.

**Cost.** None.
