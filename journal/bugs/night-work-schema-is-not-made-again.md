# A night that drops its work schema could not be mended

**Scripts.** `night-work-schema-is-not-made-again`

**Found by.** A model that tested nights.

**How it showed.** Its job failed with 3F000.

**Cause.** Only a job's tables were made again.

**Fix.** A job takes along the creator of anything that it needs. See [the design](../night-receipts.md).

**Test.** `NightReceiptsTest.aNightIsMendedAgainAndAgain`
