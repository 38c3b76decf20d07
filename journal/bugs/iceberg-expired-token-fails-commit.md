# A token that expired during a commit failed the job

**Scripts.** `iceberg-expired-token-fails-commit`

**Found by.** A model that tried OAuth2 on a mock of a REST catalog.

**How it showed.** The commit got 401, and the job failed with 58030 after all its work was done. No row was lost or doubled, also when the token expired after a lost answer.

**Cause.** Only a lost race was tried again.

**Fix.** A commit that gets 401 is tried up to three times, and each try asks for a new token.

**Cost.** A job whose tokens are all refused fails 0.6 s later.

**Test.** The script.
