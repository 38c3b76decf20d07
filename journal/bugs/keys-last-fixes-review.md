# An attempt to break the fixes of keys, COMMIT and system tables

Tested at a2d21993, on real local clusters: new ones at version 5, and one that 9b87dbd5 made and that was upgraded, rolled back, upgraded again and finalized.

## Finds
- `job-system-query-waits-for-jobs`, **caused by 5fb26577**. A query of system tables that also reads an ordinary table waits for the workers' threads. Beside six long jobs of its user it had no answer in 20 s, in 3 of 3 runs. The commit before answers in 0.2 s.
- `outcome-failed-transaction-repeat-told-other-job-at-version-4`. At version 4 the repeat of a failed transaction with one write gets 22023 and not its first error. Version 5 and 9b87dbd5 hold. By reading, it comes from 452a420f and 3b9eff56 together.
- `outcome-api-path-refuses-missing-table`. Under the path `pg_temp, public` a missing table counts as temporary. Over HTTP the check of 75a2844a then refuses DROP TABLE IF EXISTS, and answers a keyed DROP's repeat with 40003. Over SQL that repeat gets 22023.

None of them loses data or gives wrong rows.

## What held
- **5fb26577, 37d21cf3.** Some 50 queries and writes that mix system and ordinary tables: in transactions, through views, under keys, and beside appends with 2,000 tables.
- **e9a54778.** Seven writers of two tables for 30 s, at each version, lost no row or update. A waiting COMMIT obeys a cancel and a timeout, is published once if it is sent twice, and leaves nothing if it has no key and its client goes.
- **Faults.** Four kills and three pauses of members and coordinators, under 2,005 successful keyed transactions, UPDATEs and mixed statements. Every count was exact, and every listing was of its table's moment.
- **56cc9f39, 8be595c2.** In 391 random rounds, three sessions sent about 6,000 renames, drops, replacements, failing writes and the like. No published view broke or changed its answer.
- **1f28b012, 9ff4c76d.** 18 kinds of keyed work were repeated at each stage of the upgrade. Every repeat got its first outcome. Other parameters, types, rows, zones and paths got 22023 if this release had made the key and its job had succeeded.
- **149775cb, ca871668.** Clients that leave before, during and after an error behind a savepoint, and errors in the arguments of EXECUTE under free, failed and committed keys.
- **8f718ac6.** Over 20 uses of a placeholder gave no wrong rows, and none reached a published table. As its entry says, CASCADE leaves a view's placeholder behind.
- **75a2844a.** Overlong and surrogate bytes, lone escapes and NUL are refused, and valid text is kept.

## Tests that were changed (step 5)
- e9a54778 changed `lostRacesCountOnlyOnceTheOlderWritersHaveEnded`. The job still loses up to 70 races at the same moments, and the assertions are the same. It is as strict.
- 37d21cf3 removed `outcome-listing-write-loses-every-race`. Its replacement commits after every request and checks the value, so it is stricter about the race, though it has no 2,000 tables. The old script holds.
- 8f718ac6 removed `outcome-repeat-uncovers-published-table`. Its case is the first of a test that demands 42P01, so that is as strict, though it renames the source where the script dropped it. The old script holds.
- 149775cb added its script narrowed to what is still open, and a test for the fixed case. The script as it was first written holds.
- 9ff4c76d only added two arguments in `JobKeyRoomTest`, and 5fb26577 only joined two lines in `ReadCsvTest`. The others changed no existing test.

## Leads
- Over HTTP, `transaction_read_only: on` followed by `default_transaction_read_only: off` can write.
- A key whose EXECUTE failed in its arguments gives that error, and not 22023, to other arguments. Nothing runs.
- Not tried: both releases running at once, JDBC, the random rounds at version 4, and a worker's death under a mixed query.

This is the report as it was made. [The index](README.md) says which of its finds are still open.
