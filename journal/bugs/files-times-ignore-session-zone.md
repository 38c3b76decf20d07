# Times in files ignored the session's zone

**Scripts.** `files-times-ignore-session-zone`

**Found by.** A model that tested external files.

**How it showed.** In Berlin, 12:00 in a declared TIMESTAMPTZ became 13:00+01.

**Cause.** The workers parsed in UTC.

**Fix.** `TextConventions` carries the zone to the readers of CSV and JSON Lines.

**Test.** `FileNamesAndValuesTest.aTimeWithoutAnOffsetIsInTheSessionsZone`.
