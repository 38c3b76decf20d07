# A paused coordinator replaced newer output when it woke

**Scripts.** `external-paused-coordinator-overwrites`

**Found by.** The review before the fixes began.

**How it showed.** Another coordinator finished its job, a later COPY was confirmed, and the folder then went back to the older rows.

**Cause.** Nothing fenced an attempt that had not yet written its marker.

**Fix.** The catalog records a publication before it starts, and a new owner discards all that was prepared for it in the store. Markers are now
changed only by requests that were prepared before the catalog last confirmed the owner. [Publishing](../external-output.md#publishing) has the
protocol.

**Test.** `FolderPublicationTest` kills and pauses a coordinator before each request, also while it settles, in a file system and in a real S3 server.
`CopyToLocationTest.aCoordinatorThatWakesLeavesNewerOutputAlone` does it with a catalog.

**Cost.** The command `StartPublishing` and the field `JobRecord.publication` need cluster version 5; before it, a takeover runs the query again and
CANCEL JOB records 40003, as they did. A COPY to a folder takes three more log entries, and any other write outside the cluster one.
Settling in S3 needs the right to list multipart uploads.

**On a cluster.** With the scripts' small S3 server, 48 COPYs were each held at another of the 21 requests that publish a folder, or the 3 that publish a file, and
their coordinator was paused or killed. Each was confirmed under its key with its rows once, and no late request changed the output of a later COPY.
