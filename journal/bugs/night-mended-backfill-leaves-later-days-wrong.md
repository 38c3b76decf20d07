# A mended backfill left its later days wrong

**Found by.** A model that tested nights.

**How it showed.** After the first day's correction, later running totals were the old ones, and the table of the latest day had the first day's rows.

**Cause.** Nights of one file never took each other's writes for corrections, and a table that the night goes on to read was not made again.

**Fix.** A date follows the writes of earlier dates, and the last date makes a shared table anew. Nights with unrelated names have no order, and are as before.

**Test.** `NightInputsTest.theLaterDaysOfABackfillFollowTheCorrectionOfAnEarlierOne`

**Cost.** A receipt does not say which subpartitions a job read. So every later job that reads the table runs again, or is stale if it appends.
