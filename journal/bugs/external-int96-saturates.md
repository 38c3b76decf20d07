# An INT96 timestamp out of range was read as another

**Scripts.** `external-int96-saturates`

**Found by.** The review before the fixes began.

**How it showed.** Two different days gave one timestamp.

**Cause.** The arithmetic saturated.

**Fix.** It is exact, and the result is checked: 22008.

**Test.** `DamagedFilesTest.aLegacyTimestampBeyondTheRangeIsRefused`
