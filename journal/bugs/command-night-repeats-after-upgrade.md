# A night that the release before had begun was run again in full

**Scripts.** `command-night-repeats-after-upgrade`

**Found by.** A tester of the operator's tools.

**How it showed.** `run --night` with this release's command repeated every INSERT that the command of 9b87dbd5 had done under that name, and reported success.

**Cause.** [The keys of a night's jobs have changed](command-run-repeats-night.md), and only the journal said so.

**Fix.** The command refuses a night that has keys of the older form, and says to resume it with the older command. It cannot take over those keys: they hash the path as it was typed, and that command made a job of each statement of a transaction.

**Test.** `CommandOutcomesTest.aNightThatTheReleaseBeforeBeganIsNotRunAgain`.

**Cost.** None.
