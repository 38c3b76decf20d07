# A store that ignores `If-Match` let a late request delete `_SUCCESS`

**Scripts.** `external-store-ignores-conditions`

**Found by.** Not recorded.

**How it showed.** The deletion of the old `_SUCCESS` was delayed until another coordinator had finished the job, and then deleted the new one. A late deletion of
`_INCOMPLETE` could likewise have let readers see half of a later COPY.

**Cause.** Other systems look for markers by fixed names. A deletion cannot be a pending upload that a new owner discards, so only a condition can fence it.

**Fix.** Before its first COPY to a folder of a location, a coordinator writes a hidden object there, and deletes it with a wrong ETag and then with the right one. Unless only the second
deletion works, the COPY is refused with 0A000. The unfenced deletion for stores that answer 501 is gone.

**Test.** The script, which stays because it needs such a store. `S3LocationTest` shows that s3proxy passes.

**Cost.** Such a store can no longer take a COPY to a folder, only single files and Iceberg tables. Six requests for each location and coordinator.
