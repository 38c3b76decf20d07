# '240115' was a day of the year 2401

**Scripts.** `sql-six-digit-date-misread`

**Found by.** The review before the fixes began.

**How it showed.** Casts, INSERT and COPY cut a run of digits wherever the pattern fitted.

**Cause.** The mark between year, month and day could be empty.

**Fix.** Without marks a date has six or eight digits, and is read as PostgreSQL reads it.

**Test.** `meanings.txt` of `SqlCaseFilesTest`.
