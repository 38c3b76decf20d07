# The promise check

[The check](../scripts/promise-check/README.md) records what clients send and get back while nodes fail under load, and judges the record against
[the promises of 9b87dbd5](../docs/promises.md). It was written by somebody who wrote none of the system. Every run is listed, also those that failed.

| Commit | Seed | Faults | Requests | Result |
|---|---|---|---|---|
| 9b87dbd5 | 101 | 33 | 5,973 | **Broken**: P15, P20 to P22, P26, P27, P44, P69 and P73, all by [`outcome-committed-key-told-failed`](bugs/outcome-committed-key-told-failed.md) |
