# A leader with more memory could fill the heaps of its followers

**Scripts.** `limits-unequal-members`

**Found by.** Not recorded.

**How it showed.** With a leader of 3 GB, tables were accepted until a follower of 400 MB ran out of heap, at the 102nd.

**Cause.** The capacity in each log entry, and the limit on a request, came from the leader's own heap.

**Fix.** They come from the smallest heap that the leader has heard of (`SmallestMemberHeap`).

**Test.** The script, which stays because it needs real heaps.

**Cost.** A new call between members, `read heap`, which older ones turn away. A leader that has never reached a member cannot count it.
