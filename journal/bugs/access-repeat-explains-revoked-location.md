# A keyed EXPLAIN of files was repeated after a REVOKE on their location

**Found by.** A model that fixed [the repeat of queries](access-repeat-reads-revoked-location.md), from the code.

**How it showed.** The repeat returned the plan, with the files' columns and sizes. So did a query whose plan scans nothing, such as one with `WHERE false`.

**Cause.** A result named the places that its tasks had scanned, and these run none.

**Fix.** It names all that planning has opened.

A query of a temporary table that was made from the files is still repeated, and rightly so. The copy is the user's own, and she can read it after the REVOKE without any key.

**Test.** `LocationsTest.aRepeatShowsNothingOfALocationAfterARevoke`, and `aRepeatOfAQueryOfHerOwnCopyNeedsNoRightToItsSource`.
