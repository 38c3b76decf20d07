# `run` did not order a file's reader after its writer if one of them used a link

**Scripts.** None.

**Found by.** A tester of the clients and connectors.

**How it showed.** With `current` a symbolic link to `day`, a reader of `current/n.parquet` did not wait for the COPY to `day/n.parquet`.

**Cause.** URLs were compared as they were spelled.

**Fix.** A job also touches the real path of each file URL, as the command's machine sees it. It cannot see links that only the cluster's machines have, and the documents say so.

**Test.** `JobDependencyGraphTest.aUrlIsTheSameThroughALinkToItsFolder`.

**Cost.** None.
