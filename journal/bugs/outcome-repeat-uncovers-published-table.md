# After a repeat, the name of a temporary table can mean a published one

**Scripts.** `outcome-repeat-uncovers-published-table`, which held after the fix, and has been narrowed to what is still open.

**How it showed.** A session's temporary `stage` hid a published `stage`. A repeat could not fill it, since the first sending had dropped its source. The session's next query read the published table, and its DELETE emptied it.

**Cause.** [The repeat drops such a table](outcome-repeat-leaves-wrong-temporary-table.md), and the name then finds the next one on the search path.

**Fix.** The session resolves that name as temporary until `DISCARD TEMP`, so it gets 42P01 or a temporary table that it has made again.
A repeat's DROP of several temporary objects passes over those that it could not make. Nobody else has tried to break this yet.

**Still open.** The same can happen to the name of a temporary view that went with the table. There was no time for that: the DROP must say which views it took.

**Test.** `KeyOutcomesTest.aTemporaryTableThatARepeatCouldNotWriteStillHidesAPublishedOne` has the script's first case.

**Cost.** Such a session must write the schema to reach a published table of that name.
