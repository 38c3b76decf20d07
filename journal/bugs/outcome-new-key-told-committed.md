# While a repeat was open, a job under a new key was told that this key "has been committed"

**Scripts.** `outcome-new-key-told-committed`

**Found by.** [A second review of the later fixes](second-review.md).

**How it showed.** A repeat's query failed, so the COMMIT in its message was skipped and it stayed open. The client went on to its next job, which never ran, and was told not to send that job's work again.

**Cause.** The refusal of a second key (25001) was settled by the outcome of the first.

**Fix.** In a repeat it is settled by the second key, and does not use that up. The transaction then fails, so that no write of the next job is acknowledged as part of the repeat.

**Test.** `KeyOutcomesTest.aJobThatFollowsAnOpenRepeatIsToldOfItsOwnKey`.
