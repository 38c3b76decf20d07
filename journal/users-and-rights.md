# Users and rights

**In short.** The catalog checks rights within the three calls that a job already makes.

**Problem.** The night is sent by 300 users, and there was only `admin`. Rights must hold against a REVOKE or a re-creation that
races with a job, and must cost a job no round trip. The choices below were reasoned, not measured against each other; the one
measurement is at the end.

**Where rights are checked.** A cache in each coordinator would need invalidating, and a check there can always be overtaken. A job
already makes three calls that see the catalog's state, so each does its part.
- The read of tables for planning names the user and what the statement needs. This is the only check that raises 42501. It has to
  be here, and not only in Begin: EXPLAIN, a query that folds to nothing and the description of a prepared statement pin no input.
- Begin answers *stale* for an input that the user may no longer read, and Commit answers *conflict* for a change that the user may
  no longer make. Both send the job back to planning, which then says why. So there is no new reply, and no new way for a job to end.
- Commit goes by the kind of change and by the table that is there now. A DROP or a CREATE OR REPLACE planned against one's own table
  therefore cannot hit another's that has taken its name.

**A statement about rights is a job of one log entry.** CREATE USER is not idempotent, and a GRANT is only until a REVOKE comes
between it and its late copy. A job's token already makes a repeat harmless, so `RunAccessCommand` records the job, carries it out and ends it.
That also gives job keys and an audit trail. Sitting in the queue would have been wrong for CANCEL JOB, which is most wanted when
the queue is full.

**Cancelling.** The catalog ends the job, which fences its Commit. Its coordinator finds out from one read a second for all its jobs,
and none when idle. A call between coordinators would be faster, but could be lost, so the read would be needed anyway.

**Logins** cost one linearizable read and are not cached, so a changed password holds everywhere at once. `admin` is checked from
the secrets file. An unknown name gets a salt derived from it: one salt for all unknown names, which was enough with one user,
would tell them from real ones.

**Passwords** are hashed in the parser, and the statement's text is masked there. The less obvious leak is the text that does not
parse, which was recorded whole as a failed job, with an error that quoted the offending word. Such a text is now cut.

**Cost.** A job sends the same requests as before. Its checks in the catalog, for three inputs and a target among 300 users and
30,000 tables, take 8 µs of CPU in all (a loop of 50,000 over `AccessControl` alone, with C1 as the catalog runs). Whole jobs were not timed
with and without them.

**A wrong guess.** Accepting a ready-made verifier did not make psql's `\password` work: it first asks for `password_encryption`.

**Left open.** A session goes by its user's name, so one that outlives a DROP USER gets the rights of a user of the same name who
is created later.
