# Guesses at many user names kept everybody at that address from logging in

**Scripts.** None; the review found it beside `access-password-guessing`.

**Found by.** [A review of the fixes about rights](access-review.md).

**How it showed.** With more than 64 names waiting, every login from the address was refused with 57P03. On loopback, or behind a pooler, that is every user.

**Cause.** A right password had to take its turn among the address's wrong ones.

**Fix.** A user who has logged in from the address before skips its queue with a right password. A wrong one takes the same steps as any other, and a refusal by that queue now pauses too.

**Test.** `PasswordCheckLimiterTest.guessesAtManyNamesDoNotKeepOutAUserWhoHasLoggedInBefore`.

**Cost.** An address can try four passwords a second for each user who has logged in from it, not four in all. A user's first login at a coordinator can still be refused while the guesses last.
