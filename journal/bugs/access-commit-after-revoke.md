# COMMIT published writes after their user had lost the right to them

**Scripts.** `access-commit-after-revoke`

**Found by.** The review before the fixes began.

**How it showed.** After BEGIN and DELETE, the right was taken away by REVOKE ON ALL TABLES, REVOKE USAGE or NOSUPERUSER, and COMMIT still deleted the rows.

**Cause.** COMMIT compared only the owner and the grants that name the object itself.

**Fix.** Whenever a transaction changes an object, it notes which rights to change or create it the user has on the *published* object (`HeldRights`). Losing one is a conflict, at the object's next use and at COMMIT, as a REVOKE on the table itself already was.

**Test.** `RightsInTransactionsTest`.

**Cost.** `Workspace.held_rights` in snapshots, and so the check, need cluster version 5. A transaction also fails if its user loses a right to change the table that it did not use.
