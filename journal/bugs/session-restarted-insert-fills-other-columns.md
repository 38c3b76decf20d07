# A restarted INSERT filled other columns

**Scripts.** `session-restarted-insert-fills-other-columns`

**Found by.** A model that tested clients.

**How it showed.** Beside DROP and ADD COLUMN, its values moved by one place.

**Cause.** Each attempt bound its text anew, by position.

**Fix.** A job remembers the columns of its first plan, and fails with 40001 if they have shifted. A job that another coordinator takes over still starts from the columns that it then finds.

**Test.** `ColumnsChangedDuringWriteTest`
