# Parquet's times were converted in UTC

**Scripts.** `external-parquet-times-ignore-session-zone`

**Found by.** A model that tested the fixes of external files.

**How it showed.** In Berlin, `types => 'at TIMESTAMPTZ'` made 10:00+01 of 10:00 in CSV, and 11:00+01 in Parquet. An instant that was read as a DATE, a TIME or a TIMESTAMP was in UTC too.

**Cause.** Only the readers of text had the session's zone.

**Fix.** The binder and the reader build their casts with `ZonedCasts`, which replaces what JSON Lines had for this. An INT96 stays in UTC, since Spark and Hive write instants so.

**Test.** `DeclaredFileTypesTest.timesAreConvertedInTheSessionsZone` and `anInt96IsAnInstantInEveryZone`.
