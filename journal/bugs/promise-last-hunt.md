# The promise check, seeds 901 to 912, and requests that it does not send

**Tested:** 3cd12ced, and 5287bc1e for seeds 911, 912 and 953. [The check's journal](../promise-check.md) has each run and its options. No seed was run twice.

**The saved check** ran 12 times, with 184 faults and 98,864 requests, over all its workloads and kinds of fault.
- Seeds 901, 902, 903, 905, 906, 907, 909 and 910 held.
- The upgrades in seeds 904 and 911 had 5 and 65 breaching requests, all served by coordinators of 9b87dbd5.
- Seed 908 reported P30 eight times: a join over fitting layouts had an exchange while a worker was away or blocks were garbled. The design allows that for a partition with no common holder. The verdict was not eased.
- Seed 912 stayed at cluster version 4, and reported P27 for writes that were rolled back.

**Other clients** ran three times, with 36 faults and 8,917 requests. These held: exports whose consumer takes them away at once, writes that read listings, repeats with temporary tables, and damaged spill files.
On a small cluster, so did the workers' cores after a cancel, a layout budget of 10%, and queries whose second layout lost its workers. 29 forms of keyed write were cancelled at random steps and sent again, 24 times each.

**Finds.**
1. `outcome-key-drops-other-write-at-version-4` (lost data; P19, P24). Before finalizing, another write under a used key was acknowledged and dropped. It holds since 1f28b012.
2. `outcome-error-after-savepoint-then-published` (P21, P22). A repeat got a definite error behind a savepoint, and the first sending was then published. It holds since 149775cb if the client has left by then, and is open otherwise.
3. `outcome-cancelled-execute-repeat-told-other-job` (P22, P24, P27). The repeat of a cancelled EXECUTE got 22023. It holds since ca871668.
4. `outcome-lost-transaction-export-uses-key` (P25, P73). A keyed transaction whose client leaves as its COPY to a URL starts gets 40001 at every repeat, in 15 of 80 tries. It was open at 8be595c2.
5. `outcome-rolled-back-write-done-at-version-4` (P27). Before finalizing, a write that was rolled back stays `done`. It was open at 5287bc1e.

**Not reached:** P47; P40 under 9,000 jobs; P18's deadline; P36's admission; P86's console; TLS for clients; Iceberg's deletion vectors; find 4 with a write to Iceberg or a dead coordinator.
The open bugs of SQL, security and full heaps were left to their own scripts.

This is the report as it was made. [The index](README.md) says which of its finds are still open.
