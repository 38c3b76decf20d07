# Damage to the message around an exchange's blocks could give a wrong answer

**Scripts.** None. [The promise check's seed 513](../promise-check.md#the-garbled-messages-in-seed-513) first showed it.

**How it showed.** One byte was changed in 671 packets between four workers without TLS. Of 1,423 joins of a table with 60 partitions, ten gave too few rows, and one failed with XX000.
A changed byte can announce a partition of no rows, which its reader skips, or ask for another partition. P6 says that damage never gives an empty partition or other rows.

**Cause.** Only the blocks had checksums. Their counts, their sizes and the requests for them had none.

**Fix.** Every message to or from a worker's service has a CRC32C (`ChecksummedMessageCodec`). A damaged one fails like a broken connection, so the work is tried again.

**Test.** `WorkerRpcMethodsTest` tries every value of every byte. Without the fix, two of its cases fail, with messages that decode to something else. In the case above, all 565 joins were then right, with 237 changed packets.

**Cost.** Protocol: 26 bytes in each message, in a field that older builds skip. Messages from those builds are not checked. The header of a frame, and the calls to the catalog and to coordinators, are left to TCP and TLS.
