# CREATE TABLE ends in doubt if a 504 is followed by a refusal

**Scripts.** `iceberg-refused-create-in-doubt-for-good`, which is expected to fail.

**Found by.** A model that tested external files.

**How it shows.** The job ends with "its output may exist".

**Cause.** The first registration may have been carried out, or may still be.

**What was fixed.** 406 and 501 say that the server has no such operation, so it has not carried out the first request either. The job now fails, and keeps its files
(`IcebergWriteTest.aCatalogThatCannotRegisterLeavesNoDoubtAfterALostAnswer`). A 403 may come from a right that was revoked in between, a 405 from maintenance, and a 404 from a gateway.

**Why no fix is possible** for those. The job sees 504, 403 and no table in three cases: the first request was lost; it succeeded, and the table was [renamed](iceberg-renamed-new-table-destroyed.md)
to where the job cannot see it; or the server has read the metadata file, and is about to record it. "Failed" is true only in the first, and the REST protocol has no request that calls off another.

| Option | Outcome |
|---|---|
| Delete the metadata file, search the catalog, and fail if no table has the commit | Built, and undone. In the third case the job failed, and then the table appeared and could not be read: its metadata file "does not exist". |
| Fail, but keep the files | Reasoned: the table may appear after a definite error. |
| Take the name with an ordinary creation | Reasoned: that request may be late too, and [create a dropped table again](external-iceberg-create-after-drop.md). In the second case the rows exist twice. |
| First register a file that is no metadata, to learn whether the catalog refuses | Reasoned: every CREATE TABLE would cause an error in the catalog, whose status no specification gives. A right that is revoked in between still leaves the doubt. |
| Bar the first request, as [an empty snapshot](iceberg-replaced-table-leaves-job-in-doubt.md) bars an append | Reasoned: its only condition is a free name, so the bar would be a table of that name, left for good by a job that has failed. |
| Keep trying until the catalog allows it | Reasoned: where it never does, the job never ends. |

**Test.** `IcebergWriteTest.aRefusalAfterALostAnswerDoesNotDenyATableThatIsStillToAppear` failed with the first option, and guards against it.
