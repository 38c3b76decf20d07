# A view read another table, which had been given the name of its dropped input

**Scripts.** None; an attack on races of views found it.

**Found by.** [A later attack on the fixes to outcomes](outcome-review.md#a-later-attack-on-what-this-review-had-not-examined).

**How it showed.** One session had a temporary view of `t`, or one in an open transaction. Another dropped `t` and created or renamed a table in its place. The view then gave that table's rows, and its COMMIT succeeded.
Likewise a transaction that dropped and created `t` was committed under a view that had been published meanwhile, even if the new table lacked the view's columns. The documents promise an error or 40001.

**Cause.** COMMIT asked only whether something had the input's name.

**Fix.** A DROP that is published marks the columns of that input as dropped in other sessions' private views. A COMMIT fails if it drops an object on which a view has been published since the transaction began.
The dropped columns all count as used, since a review found that a view which needs none, as with `count(*)`, still read the new table.

**Test.** `ViewRacesTest.privateViewsDoNotReadAnotherTableThatTakesTheNameOfTheirs`, `privateViewsThatUseNoColumnDoNotCountTheRowsOfAnotherTable`, and a new case of `aChangeOfNamesIsNotPublishedUnderAViewThatMissedIt`.

**Cost.** From cluster version 5, the catalog applies DROP and COMMIT this way.
