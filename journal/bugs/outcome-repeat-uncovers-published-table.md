# After a repeat, the name of a temporary table can mean a published one

**Scripts.** `outcome-repeat-uncovers-published-table`, which held after the fix, and has been narrowed to what is still open.

**How it showed.** A session's temporary `stage` hid a published `stage`. A repeat could not fill it, since the first sending had dropped its source. The session's next query read the published table, and its DELETE emptied it.

**Cause.** [The repeat drops such a table](outcome-repeat-leaves-wrong-temporary-table.md), and the name then finds the next one on the search path.

**Fix.** The session resolves that name as temporary until `DISCARD TEMP`, so it gets 42P01 or a temporary table that it has made again.
A repeat's DROP of several temporary objects passes over those that it could not make.

**Checked by somebody else,** with 18 cases on one cluster.
- *It held* for other search paths (with `pg_temp` first, last or not named, and changed afterwards), prepared statements, a temporary table that was made again and rolled back, a DROP of several tables,
  a skipped CREATE TABLE AS, and later TRUNCATE, INSERT, UPDATE and DROP.
- **It broke, and data is lost, if the table is renamed.** The repeat of `BEGIN; CREATE TEMP TABLE base AS TABLE source; DROP TABLE source; ALTER TABLE base RENAME TO stage; COMMIT` skips the RENAME,
  and `skipTemporary` keeps only `base` temporary. `TABLE stage` then read the published table, and `DELETE FROM stage` emptied it. The same happened after a skipped INSERT. The new name is now kept too, and the test has that case. That last change has had no review.
- *The name stays temporary for too long:* also after the client has dropped that table itself, or has rolled the repeat back and then dropped it. After a repeat that makes and drops a temporary `n`, `CREATE TABLE IF NOT EXISTS n` succeeds
  and `INSERT INTO n` gets 42P01, where the first sending's session works. That is an error and never a wrong answer.
- *Narrowing the script lost no strictness for this bug.* The test demands 42P01 where the script took any error, and reads the published table after the DELETE too. It sends the transaction as one message, in memory, and does not read the
  first sending's table. The narrowed script still reads that, though as an open one it cannot fail the build for it. The script as it was before held in all three checks at e4e5ae61.

**Still open.** The same can happen to the name of a temporary view that went with the table. There was no time for that: the DROP must say which views it took.

**Test.** `KeyOutcomesTest.aTemporaryTableThatARepeatCouldNotWriteStillHidesAPublishedOne` has the script's first case.

**Cost.** Such a session must write the schema to reach a published table of that name.
