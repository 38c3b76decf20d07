# RESTORE left a view on another column

**Scripts.** `history-restore-leaves-view-on-other-column`

**Found by.** A model that tested backups and history.

**How it showed.** After two names were swapped and the table restored, a view showed the column that it was to hide.

**Cause.** RESTORE matched columns by their last names.

**Fix.** The history keeps the ids of the columns whenever they change, and RESTORE counts as renaming them back. Versions that an earlier release kept have none, and are matched by name.

**Test.** `TableHistoryTest.viewsFollowTheirColumnsThroughARestoreAndBack`.
