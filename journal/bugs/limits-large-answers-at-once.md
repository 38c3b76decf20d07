# Many queries at once of tables whose definitions have tens of megabytes fill the heap of a small catalog's leader

**Scripts.** `limits-large-answers-at-once`

**Found by.** [A review of the fixes to limits](limits-review.md).

**How it showed.** A user makes 20 tables with a DEFAULT of 6 MB each, and names ten of them in a SELECT in each of 20 sessions. The member of 400 MB exits.
It starts again, and loses nothing.

**Cause.** CatalogClientService.answer encodes any number of answers at once, and RpcFrameWriter queues up to 256 MB of them for each connection.

**Fix.** `AnswerEncoder` counts every answer of more than 32 KB from before it is encoded until its last piece has gone to the socket (`RpcDelivery`).
They share a sixteenth of the heap, at least 24 MB, and the largest go one at a time. One that finds no room is dropped and made again in its turn; after a
second the client is told to ask again. An answer is now encoded once, and no longer copied into its envelope. A client that does not read a large answer within
15 s, as a frozen coordinator would not, loses its connection, so that it cannot keep the room.

**Cost.** Large answers may wait, and a command whose answer had to wait is logged twice. No format changes.

**Test.** `AnswerEncoderTest`, `RpcFrameWriterTest`, and the script, which stays because it needs real heaps.
