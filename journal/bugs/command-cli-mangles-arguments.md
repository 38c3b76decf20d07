# Arguments lost their text without a locale

**Scripts.** `command-cli-mangles-arguments`

**Found by.** The review before the fixes began.

**How it showed.** Under cron, `--param KEEP=Zürich` reached the cluster with replacement characters, and a DELETE took the row that it should have kept.

**Cause.** The JVM decodes arguments by the locale, which was ASCII. A piped script that was not UTF-8 was changed in the same way.

**Fix.** The launcher sets `C.UTF-8` where the locale's encoding is ASCII. An argument, a file or a pipe that cannot be decoded is refused.

**Test.** `CommandOutcomesTest.argumentsArriveUnchangedWithoutALocaleOrAreRefused`.

**Cost.** An argument cannot hold U+FFFD itself. A file can.
