# `stowage run` started a job before one whose work it read

**Scripts.** `command-run-reads-too-early`

**Found by.** A tester of the clients and connectors.

**How it showed.** A last file that recorded figures from `system.tables` ran first. A reader of `/lake/x` did not wait for a COPY to `//lake/x`.

**Cause.** Readers of system tables were ordered only within their file, and a text with two slashes was not taken for a URL.

**Fix.** Such a reader waits until all jobs before it have ended, and those after it wait for it. This follows the final order of the jobs, so files may still come in any order. A failure in another file skips no more jobs than before.

**Test.** `JobDependencyGraphTest`: `aQueryOfSystemTablesRunsAloneButNeedsNoOtherFileToSucceed` and `aUrlIsTheSameWithTwoSlashes`.

**Cost.** Nothing of its night runs beside a job that reads system tables.
