# Many late files were taken for lost ones

**Found by.** A model that tested the operator's tools.

**How it showed.** A folder of 5,000 files got 200 more, and its job was stale for "files that are gone".

**Cause.** A receipt keeps counts and sums of the names' hashes in 64 groups. The search for the new files of a group gave up beyond 20,000 subsets.

**Fix.** The coordinator gives the hashes by the files' age, or in S3 by name, and the search takes as many of the last as its tries allow. The sums still decide, so the order is only a hint. Where it does not help, the message now says that too many may be new. No fixed size of receipt can tell any set of new files from any set of old ones.

**Test.** `NightChangesTest.manyLateFilesAreNotTakenForLostOnes`

**Cost.** More than about a hundred late files that keep old times, or that are not in the job's last input, may still need `--rerun FILE:LINE`.
