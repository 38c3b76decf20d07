# `SlowNetworkTest` twice came near its limit

**Scripts.** None.

**Found by.** Not recorded.

**How it showed.** The links may carry 1.3 times the useful bytes. Two runs carried 1.20 and 1.24 with no task restarted. Their records were not kept.
Later one failed, on the shared link at a load of 75 on 32 cores: it carried 12.0 MB for 9.0 useful, or 1.34 times, with no task restarted and no worker lost. It had passed at similar loads an hour before. That failure has not been traced.

**Attempt.** The test's two nights were run eight times each at be4e31f9, at loads of 50 to 80 on 32 cores, with a log of every chunk of a replica that was sent, failed or given up.
The shared link carried 1.11 to 1.12 times the useful bytes, and the separate links 1.09 to 1.10.

**Cause.** Not confirmed, since nothing came near the limit. It is unlikely to be third copies that were given up half way, as we had guessed: at this scale none was.
The only bytes of replicas that the report missed were repair's. When a second copy is late, the writer also sends it to spare workers, and repair may then copy the file once more,
which is charged to no job. That was 1% of the useful bytes in one run.

**Fix.** None. The limit is the same.
