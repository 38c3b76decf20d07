# A client without a password kept other addresses from logging in over HTTP

**Scripts.** `access-http-login-lockout`

**Found by.** The review before the fixes began.

**How it showed.** Wrong passwords from 127.0.0.1 made logins from 127.0.0.9 wait or fail with 503.

**Cause.** All addresses shared eight queues, chosen by their last three bits.

**Fix.** [Each address has its own queue](access-password-guessing.md) while it has requests. Hashing is bounded apart from that, and nobody pauses under that bound.

**Test.** `PasswordCheckLimiterTest.aPauseHoldsUpItsOwnAddressOnly`, and the script, which stays in `scripts/bugs`.
