# Another session's temporary view did not stop a DROP

**Scripts.** `outcome-temporary-view-does-not-stop-drop`

**Found by.** [The audit of the weaker promises](../weaker-promises.md).

**How it showed.** [The audit of the weaker promises](../weaker-promises.md) tried an open problem that breaks P75. The DROP succeeded, and the view then failed with 42P01.

**Cause.** A DROP looks for dependent views only among those that its own session sees.

**Fix.** A DROP of a table, a view or a used column without CASCADE gets 2BP01 if another session's temporary view reads it, also under the new name that a transaction has given it.
With CASCADE it succeeds, and that view can no longer be read.

**Test.** `ViewRacesTest.aTemporaryViewStandsInTheWayOfAnotherSessionsDrop`. The tests there that drop and create a table under such a view now say CASCADE, and check the same.

**Cost.** From cluster version 5, an idle session can hold a DROP up, as in PostgreSQL.
