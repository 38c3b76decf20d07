# A leader with more memory could fill the heaps of its followers

**Scripts.** `limits-unequal-members`

**How it showed.** With one large member and two small ones, ordinary CREATE TABLEs were accepted until the small ones ran out of heap, and again at each restart.

**Cause.** The capacity in each log entry, and the limit on a request, came from the leader's own heap.

**Fix.** They come from the smallest heap that the leader has heard of (`SmallestMemberHeap`).

**Test.** The script, which stays because it needs real heaps.

**Cost.** A new call between members, `read heap`, which older ones turn away. A leader that has never reached a member cannot count it.
