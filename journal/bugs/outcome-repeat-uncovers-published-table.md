# After a repeat, the name of a temporary table could mean a published one

**Scripts.** `outcome-repeat-uncovers-published-table`

**Found by.** [A second review of the last fixes to sessions, keys and the catalog](outcome-last-review.md).

**How it showed.** A session's temporary `stage` hid a published `stage`. A repeat could not fill it, since the first sending had dropped its source. The session's next query read the published table, and its DELETE emptied it.

**Cause.** [The repeat dropped such a table](outcome-repeat-leaves-wrong-temporary-table.md), and the name then found the next one on the search path.

**What did not work.** The session first kept a list of names that stayed temporary. A list has to imitate all that the catalog does with names, and this one missed the views that went with the table,
`ALTER TABLE IF EXISTS ... RENAME`, and a creation that was interrupted. `CREATE TEMP TABLE IF NOT EXISTS` made an empty table in place of the lost one. The list also kept names after a DROP or a rollback.

**Fix.** Nothing is dropped. The table or view is replaced by a `MissedWritePlaceholder`, which to the catalog is an ordinary temporary object, so names follow the ordinary rules.
Planning refuses every statement that needs more of it than its name. The list is gone. A repeat's write with a disputed name, whose target is unknown, now gets an error and is not skipped; that was found by reading.

**Test.** `KeyOutcomesTest`: `noNameThatWouldHaveBeenTemporaryReachesAPublishedTable` (its first case is the script's), `whatARepeatCouldNotWriteIsDroppedRenamedAndReplacedAsUsual`,
`aRepeatThatIsRolledBackKeepsNoNameTemporary` and `aTemporaryTableWhoseCreationIsCancelledInARepeatHidesAPublishedOne`. The earlier tests are unchanged.

**Cost.** As after the first sending, the name is taken until the session drops it. A placeholder for a view reads nothing, so no CASCADE takes it along, and it must be dropped by name. Listings show placeholders. No format changes.

**Checked by another model,** on a real cluster. The script holds. So did 17 more cases: chains of three views, renames of views and tables before, within and after the repeat, swaps, replaced views, and DROP with CASCADE.
The repeat's session always got 42P01, and the published table was untouched.
