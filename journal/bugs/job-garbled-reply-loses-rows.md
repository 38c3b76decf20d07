# A garbled reply between workers made a query leave out rows

**Scripts.** `job-garbled-reply-loses-rows`

**Found by.** [The promise check](../promise-check.md), with seed 513.

**How it showed.** In [the promise check's seed 513](../promise-check.md#the-garbled-messages-in-seed-513) two queries failed with XX000. In the script, two changed bytes make a query count 202 of 300 groups.
In a third case, one byte was changed in 671 packets between four workers without TLS. Of 1,423 joins of a table with 60 partitions, ten gave too few rows, and one failed with XX000.
A changed byte can announce a partition of no rows, which its reader skips, or ask for another partition. P6 says that damage never gives an empty partition or other rows.

**Cause.** Only the blocks had checksums. Their counts, their sizes and the requests for them had none.

**Fix.** Every message to or from a worker's service has a CRC32C (`ChecksummedMessageCodec`). A damaged one fails like a broken connection, so the work is tried again.

**Test.** `WorkerRpcMethodsTest` tries every value of every byte. Without the fix, two of its cases fail, with messages that decode to something else. In the third case all 565 joins were then right, with 237 changed packets.
The script stays. It changes the same two bytes, which the checksum has moved by 13 places, and its checks are as before.

**Cost.** Protocol: 26 bytes in each message, in a field that older builds skip. Messages from those builds are not checked. The header of a frame [is checked apart](job-garbled-call-number-swaps-replies.md). The bodies of calls to the catalog and to coordinators are left to TCP and TLS.
