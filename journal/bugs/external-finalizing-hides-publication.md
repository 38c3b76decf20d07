# After an upgrade was finalized, a job that had published could end with a definite error

**Scripts.** None.

**Found by.** [A review of the fixes to external files](external-review.md).

**How it showed.** A COPY began at cluster version 4, where its publication is not recorded. At version 5, CANCEL JOB, or a failure after a takeover, said that it had published nothing.

**Cause.** The catalog took the lack of a record as proof for every job.

**Fix.** Finalizing notes the newest job that has begun to write outside the cluster. Jobs up to that one end by the old rule, with 40003.

**Test.** `UnrecordedPublicationTest`

**Cost.** The snapshot's field `last_unrecorded_publisher`, from cluster version 5.
