# A gateway's 404 was taken for a dropped table

**Scripts.** None.

**Found by.** The review before the fixes began, as a lead.

**How it showed.** A query of an existing table got 42P01. By the code, an INSERT whose answer was lost would have ended in doubt.

**Cause.** Iceberg's library looks only at the status.

**Fix.** A 404 to a GET counts only if its body is an error in the form of the REST specification. Any other is 58030, and a job that is publishing waits for the catalog.

**Cost.** A catalog that answers for a missing table with a bare 404, against the specification, gives 58030 too, and no table can be created in it.

**Test.** `IcebergWriteTest.the404OfAGatewayIsNoDroppedTable`.
