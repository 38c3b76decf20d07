# A DEFAULT ignored a SET TIME ZONE in the same message

**Scripts.** `sql-default-time-zone`

**Found by.** The review before the fixes began.

**How it showed.** Every row got an instant that was an hour off.

**Cause.** The DEFAULT was converted while the message was parsed.

**Fix.** A statement keeps its `ColumnDefinition`s, which become fields when it is planned.

**Test.** `SessionStatementsTest`.
