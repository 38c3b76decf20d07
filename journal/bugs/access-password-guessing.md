# Passwords could be guessed at the SQL port without pause or trace

**Scripts.** `access-password-guessing`

**Found by.** The review before the fixes began.

**How it showed.** One address had 400 wrong passwords judged at once, and no log had a word of it.

**Cause.** Only the HTTP port slowed failures, and neither port logged them.

**Fix.** Both ports check passwords through one `PasswordCheckLimiter`: one at a time for each address, with a pause after a wrong one, and a line in the log. User names take turns within an address, so guesses at one user cost another only one pause.

**Test.** `PasswordCheckLimiterTest`, and the script, which stays in `scripts/bugs` because it shows that the port uses the limiter and that the line reaches the log.

**Cost.** A wrong password is answered after 250 ms. While more than 16 wrong ones for a user wait, that user is refused at that address with 57P03.
