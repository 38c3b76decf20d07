# A deletion that MinIO holds can strike a later marker

**Scripts.** `external-held-deletion-strikes-later-marker`, which is expected to fail. It uses a mock.

**Found by.** The review before the fixes began, as a lead.

**How it shows.** The store accepts a deletion of `_SUCCESS` and holds it. Another coordinator finishes the job, and the deletion then removes the new marker. No row is lost.

**Attempt.** We looked for a condition that the store tests as it deletes, on MinIO of 2025-01-20 with a bucket without versions.

| Request, with a condition that is false | Outcome |
|---|---|
| `If-Match`, `If-Unmodified-Since`, `x-amz-if-match-size` or `x-amz-if-match-last-modified-time` | 204, and the object is gone |
| A batch deletion with an `ETag` | 200, and it is gone |
| `versionId=null`, the only version that there is | 204, and it is gone |
| A legal hold on the new marker | 400 |

**Why no fix is possible.** An OVERWRITE must delete `_SUCCESS`, or other programs would take a mixture of old and new files for whole. That deletion can carry no condition, and no request shows or cancels one that the store holds.
So a new owner sees the same whether it was never sent or is still held. It must go on at some time in the first case, and the deletion may strike after that in the second.
To write a missing marker again later would serve a consumer twice who had taken it. [The other options](../object-stores.md#a-late-deletion-on-minio) fail too.
