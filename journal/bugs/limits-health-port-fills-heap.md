# Long request heads at the health port killed a small node

**Scripts.** `limits-health-port-fills-heap`

**Found by.** The review before the fixes began.

**How it showed.** 250 connections, each with an unfinished request line of 370 KB, killed a catalog member of 320 MB.

**Cause.** The JDK's server allows a head of 380 KB, and holds several times that for it.

**Fix.** A head may have 16 KB.

**Test.** The script stays in `scripts/bugs`, because the limit is a property of the whole process.
