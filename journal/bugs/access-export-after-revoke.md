# A COPY to a URL was published after its user had lost the right

**Scripts.** `access-export-after-revoke`

**Found by.** The review before the fixes began.

**How it showed.** A slow COPY replaced a report seconds after a REVOKE or a DROP USER had returned. Iceberg writes did the same.

**Cause.** The right was checked only when the job was planned.

**Fix.** The catalog checks the user and the right in the command that [lets a job publish](../external-output.md#publishing). Below cluster version 5,
the coordinator asks for the user's locations just before it publishes.

**Test.** `CopyToLocationTest.aJobPublishesNothingOnceItsUserHasLostTheRight` and `IcebergWriteTest.aJobCommitsNothingOnceItsUserHasLostTheRight`
