# Nobody guarded the ports of a coordinator that was added to a running cluster

**Scripts.** `access-loopback-session-relayed`, which now starts one coordinator and adds the second.

**Found by.** [A review of the later fixes about rights](access-later-review.md).

**How it showed.** After `up --coordinators 2` on a running cluster, the new coordinator was killed, and another account could listen on its port and [relay logins](access-loopback-session-relayed.md).

**Cause.** A coordinator got the ports to guard as an argument when it started, and shared its own only if there were others then.

**Fix.** `up` lists the ports in the file `guarded-ports` of the cluster's folder. A coordinator reads it when its health is asked for, which `up` does before it returns. Every coordinator of a local cluster shares its ports.

**Test.** The script. It has one more round than before, and failed in that one without the fix.
