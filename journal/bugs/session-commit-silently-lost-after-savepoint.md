# A commit stored nothing and returned normally, after a refused ROLLBACK TO

**Found by.** A model that tested drivers.

**How it showed.** A program caught the duplicate key of a nested block in psycopg 3, or of a batch in psqlODBC, and committed. It saw no other error, and all its rows were gone.

**Cause.** Those drivers swallow the refusal of their own ROLLBACK TO. COMMIT then answered with the tag ROLLBACK, which they do not read.

**Fix.** That COMMIT is an error. Undoing a part of a transaction would be a new feature.

**Test.** The script `session-commit-silently-lost-after-savepoint`, since it takes the real drivers. For its repeat under a key, see [outcome-repeat-of-failed-transaction-commits](outcome-repeat-of-failed-transaction-commits.md).
