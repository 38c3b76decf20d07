# The promise check

[The check](../scripts/promise-check/README.md) records what clients send and get back while nodes fail under load, and judges the record against
[the promises](../docs/guarantees.md), which began as [those of 9b87dbd5](promises-audit.md). It was written by a model that wrote none of the system. Every run is listed, also those that failed.

| Commit | Seed | Faults | Requests | Result |
|---|---|---|---|---|
| 9b87dbd5 | 101 | 33 | 5,973 | **Broken**: P15, P20 to P22, P26, P27, P44, P69 and P73, all by [`outcome-committed-key-told-failed`](bugs/outcome-committed-key-told-failed.md) |
| a branch | 2901 | 18 | 4,338 | **Broken**: P22 and P80. Seven keyed COPYs to a URL ended with 40003 for good, as in `external-copy-unknown-for-good`. |
| a branch | 2902 | 17 | 3,465 | A false alarm of the old form `driver`; see below |
| a branch | 2903 | 25 | 5,216 | Held |
| a branch | 2904 | 14 | 4,796 | Held |
| 7b712533 | 201 | 16 | 6,592 | **Broken**: P21 and P26, by [`outcome-api-page-after-cancel`](bugs/outcome-api-page-after-cancel.md), once |
| 1945bcd2 | 202 | 22 | 10,053 | Held |
| 1945bcd2 | 203 | 20 | 9,613 | **Broken**: the same, twice, and so P27. Also a false alarm: the new workload `ordered` sent a layout that is rightly refused with 42P16. Its last ledgers were not judged; see below. |
| 81378995 | 204 | 29 | 6,429 | Held |
| f2927e2c | 205 | 15 | 4,466 | Held |
| f2927e2c | 206 | 21 | 8,069 | **Broken**: as in 203, three times |
| 97071bfc | 207 | 22 | 10,135 | Held |
| 3a6425ae | 208 | 21 | 7,045 | Held |
| 16ac66b2 | 209 | 25 | 8,004 | Held |
| 95e4e613 | 210 | 15 | 11,666 | **Broken**: as in 203, once. 2422c862 fixed that bug, and the later runs have the fix. |
| 3a6e0e2f | 211 | 11 | 7,633 | Held |
| 3a6e0e2f | 212 | 19 | 4,285 | Held |
| 74553a9e | 213 | 11 | 7,996 | Held |
| be4e31f9 | 301 | 23 | 5,845 | **Broken**: P22 and P73, by [`outcome-overtaken-sending-told-unknown`](bugs/outcome-overtaken-sending-told-unknown.md), once |
| be4e31f9 | 302 | 18 | 12,470 | **Broken**: as in 301, once |
| be4e31f9 | 303 | 22 | 4,950 | **Broken**: P26, by [`outcome-lost-temporary-table-told-missing`](bugs/outcome-lost-temporary-table-told-missing.md), once |
| be4e31f9 | 304 | 24 | 6,723 | Held |
| b416c108 | 305 | 21 | 14,158 | **Broken**: as in 352, once, and P26 by [`sql-missing-schema-has-other-code`](bugs/sql-missing-schema-has-other-code.md), 47 times. Also a false alarm; see below. |
| 0321aa3a | 306 | 21 | 11,238 | **Broken**: P49 and P60. [A worker froze](#the-worker-that-froze-in-seed-306), and the run ended there. |
| 5117ec27 | 307 | 16 | 7,776 | Held |
| ed2f3002 | 308 | 27 | 3,127 | Held |
| 2a58ac51 | 309 | 42 | 9,034 | Held |
| d1e0408b | 310 | 26 | 5,205 | Held |
| 964221da | 311 | 16 | 3,965 | Held |
| b9dbc1f0 | 312 | 14 | 7,943 | **Broken**: P3 and P67, by [`sql-catalog-query-sees-half-a-commit`](bugs/sql-catalog-query-sees-half-a-commit.md), three times |
| 3a107fbf | 313 | 14 | 4,668 | Held |
| 371e4a5d | 314 | 16 | 7,885 | Held |
| be4e31f9 | 351 | 14 | 6,058 | **Broken**: as in 301, once |
| be4e31f9 | 352 | 4 | 4,390 | **Broken**: P22, by [`outcome-twin-failure-told-unknown`](bugs/outcome-twin-failure-told-unknown.md), four times. Its verdict was stopped for being slow, and given from the record afterwards, with 10 seconds for `pages`. |
| 5a8eb038 | 353 | 14 | 26,109 | Held |
| b416c108 | 354 | 18 | 3,487 | Held |
| fb6993fa | 355 | 58 | 9,783 | **Broken**: as in 352, once |
| fb6993fa | 356 | 4 | 428 | Caught, as it must be: its workers ran with an `fsync` that did nothing, and the power cut lost every table |
| fb6993fa | 357 | 16 | 6,159 | **Broken**: as in 301, three times. Also a false alarm; see below. |
| d1e0408b | 358 | 15 | 6,448 | Held |
| d1e0408b | 359 | 14 | 4,987 | Held |
| d1e0408b | 360 | 13 | 4,172 | **Broken**: P43, by [`raft-worker-exits-at-stopped-catalog`](bugs/raft-worker-exits-at-stopped-catalog.md), three times |
| 3b077820 | 361 | 13 | 6,727 | Held |
| 5f733528 | 362 | 14 | 9,814 | Held |
| fa764d9a | 401 | 4 | 2,972 | **Broken**: P43, P49 and P54, by [`job-partitions-multiply`](bugs/job-partitions-multiply.md) and [`job-update-of-many-files-fills-heap`](bugs/job-update-of-many-files-fills-heap.md). Four workers did not come back, and the run ended there. |
| fa764d9a | 402 | 19 | 7,845 | Held |
| fa764d9a | 403 | 12 | 6,637 | Held |
| fa764d9a | 404 | 26 | 6,066 | **Broken** before the upgrade was finalized, by bugs of 9b87dbd5; [see below](#the-upgrade-in-seed-404) |
| 488592c7 | 405 | 13 | 15,971 | Held |
| 4a68ef7d | 406 | 21 | 6,140 | Held |
| fa6fbaeb | 407 | 11 | 6,674 | No promise was broken, but one client of the check failed at the last blackout; see below |
| fa6fbaeb | 408 | 27 | 9,120 | Held |
| eb15f1f8 | 409 | 14 | 10,084 | Held |
| af3069d4 | 410 | 18 | 6,986 | Held |
| d4b1a58a | 411 | 17 | 8,673 | **Broken**: P24 and P26, once, by [`outcome-batch-repeat-taken-for-another`](bugs/outcome-batch-repeat-taken-for-another.md) |
| 6291b34d | 412 | 37 | 11,292 | Held |
| 6db27c0b | 413 | 12 | 12,944 | Held |
| 6db27c0b | 414 | 26 | 6,573 | Held |
| e988ec77 | 415 | 9 | 6,064 | Held |
| 1bc94d07 | 501 | 23 | 5,351 | Held |
| 1bc94d07 | 502 | 19 | 10,767 | Held |
| 8ce25c18 | 503 | 14 | 8,577 | Held |
| 8ce25c18 | 504 | 13 | 12,742 | Held |
| 1bc94d07 | 505 | 4 | 5,182 | Held, once a slip in the new verdict was corrected; see below |
| 78d992e7 | 506 | 36 | 7,534 | Held |
| 9bbf87c1 | 507 | 24 | 5,774 | A false alarm of the old form `driver`, as in 2902: the COMMIT of one write was cancelled, and that form takes its INSERT for published. Nothing else was reported. |
| 9e32c3c5 | 508 | 20 | 10,305 | Held |
| b31a0708 | 509 | 17 | 7,325 | Held |
| 090cd223 | 510 | 14 | 3,950 | Held |
| 0d781c27 | 511 | 13 | 8,914 | Held |
| 2fbc1575 | 512 | 6 | 9,838 | Held |
| c64045b4 | 513 | 12 | 6,388 | **Broken**: P26, twice, by [`job-garbled-reply-loses-rows`](bugs/job-garbled-reply-loses-rows.md); [see below](#the-garbled-messages-in-seed-513) |
| e39d7151 | 514 | 13 | 5,296 | Held |
| 09b30a3a | 515 | 15 | 8,646 | Held, once an old slip in the verdict was corrected; see below |
| 3fa67c44 | 601 | 19 | 5,429 | Held |
| 242bfd47 | 602 | 31 | 11,193 | **Broken** once before the upgrade was finalized, by a bug of 9b87dbd5; [see below](#the-upgrade-in-seed-602) |
| 86f4a68f | 603 | 14 | 8,156 | Held |
| b69750eb | 604 | 22 | 4,437 | Held |
| 1fa21eca | 605 | 15 | 7,837 | Held |
| e3de13d3 | 606 | 25 | 4,225 | Held |
| 4892e5fe | 607 | 17 | 3,246 | **Broken** before the upgrade was finalized, by bugs of 9b87dbd5, and P49 by [`job-worker-with-full-heap-lingers`](bugs/job-worker-with-full-heap-lingers.md). The run ended there; [see below](#the-upgrade-in-seed-607). |
| 9451ee1a | 608 | 22 | 7,322 | **Broken**: P48, and so P44, once, by [`outcome-timeout-forgotten-at-takeover`](bugs/outcome-timeout-forgotten-at-takeover.md) |
| c4d80bf2 | 610 | 18 | 7,990 | Held |
| e49869de | 609 | 21 | 6,071 | Held |
| 89ce12ec | 611 | 23 | 5,936 | Held |
| bf06bcf5 | 612 | 12 | 6,443 | Held |
| 74bf83e5 | 613 | 22 | 4,223 | Held |
| e1a2d8f3 | 614 | 10 | 10,053 | Held |
| 2881d981 | 615 | 8 | 2,360 | Held |
| e4e5ae61 | 701 | 19 | 7,615 | Held |
| 41dac5cf | 801 | | | **Broken** before the upgrade was finalized, by bugs of 9b87dbd5 and by one of this release at version 4; [see below](#the-upgrades-in-seeds-801-904-and-911) |
| 41dac5cf | 802, 803, 804 | | | Held |
| 41dac5cf | 805 | | | **Broken**: P30, twice; [see below](#the-exchanges-in-seeds-805-and-908) |
| 41dac5cf | 806, 807, 808 | | | Held |
| 3cd12ced | 901 | 17 | 5,656 | Held |
| 3cd12ced | 902 | 13 | 9,871 | Held |
| 3cd12ced | 903 | 16 | 9,700 | Held |
| 3cd12ced | 904 | 30 | 9,868 | **Broken** before the upgrade was finalized, by bugs of 9b87dbd5; [see below](#the-upgrades-in-seeds-801-904-and-911) |
| 3cd12ced | 905 | 11 | 13,030 | Held |
| 3cd12ced | 906 | 11 | 7,589 | Held |
| 3cd12ced | 907 | 15 | 16,809 | Held |
| 3cd12ced | 908 | 20 | 3,849 | **Broken**: P30, eight times; [see below](#the-exchanges-in-seeds-805-and-908) |
| 3cd12ced | 909 | 4 | 5,013 | Held |
| 3cd12ced | 910 | 18 | 4,764 | Held |
| 5287bc1e | 911 | 20 | 7,616 | **Broken** before the upgrade was finalized, by bugs of 9b87dbd5; [see below](#the-upgrades-in-seeds-801-904-and-911) |
| 5287bc1e | 912 | 9 | 5,099 | **Broken**: P27, 140 times. The cluster stayed at version 4, where a write that was rolled back stays `done`: `outcome-rolled-back-write-done-at-version-4`. |
| 5b21e620 | 921 | 14 | 4,156 | Held |
| 5b21e620 | 922 | 14 | 8,769 | Held |
| 5b21e620 | 923 | 18 | 7,847 | Held |
| 5b21e620 | 924 | 45 | 11,716 | **Broken** before the upgrade was finalized, by bugs of 9b87dbd5 and by two keys that were sent to both releases; [see below](#the-upgrade-in-seed-924) |
| 5b21e620 | 925 | 10 | 5,177 | Held |
| 5b21e620 | 926 | 11 | 5,493 | Held |
| 5b21e620 | 927 | 15 | 15,172 | Held |
| 5b21e620 | 928 | 21 | 3,663 | **Broken**: P30, twelve times, three of them just after a fault; [see below](#the-exchanges-in-seed-928) |
| 5b21e620 | 929 | 4 | 2,741 | Held |
| 5b21e620 | 930 | 16 | 4,198 | Held. Its `garbled blocks` was not felt. |
| 6c01b9af | 931 | 14 | 3,001 | Held |
| 6c01b9af | 932 | 11 | 8,299 | Held |

The runs on a branch were made by the developer of job keys, before that work was merged. The others' options, where they are not the default:

| Seed | `--seconds` | `--only` | `--faults` |
|---|---|---|---|
| 202 | | ledger, swap, folder, file.parquet, iceberg | aimed (3), pause, kill, lost replies, wrong clock, failing writes |
| 203 | 150 | sessions, ordered, slow | drain, backup (2), aimed (3), kill, pause, cut, failing writes, one way, worker disk |
| 204 | 200 | | |
| 205 | 150 | heavy, ordered, orders, days | |
| 206 | 150 | sessions, iceberg, slow | drain, backup, aimed (4), wrong clock, old disk, empty disk, damage, no majority, all coordinators |
| 207 | 150 | ledger, swap, folder, file.parquet, iceberg | aimed (3), long outage, failing writes, all coordinators, flood |
| 208 | | | old disk, empty disk, damage, blackout, no majority, failing writes, one way, kill, flicker |
| 209 | 150 | sessions, ordered, columns, swap | |
| 210 | 150 | ledger, swap, folder, file.parquet | aimed (2), one way, cut, lossy links, slow links, two workers |
| 211 | 130 | sessions, slow, orders | drain (2), backup, aimed, worker disk, kill |
| 212 | 120 | | |
| 213 | 90 | ledger, swap, folder, file.parquet | aimed (2), kill, pause |
| 302 | 150 | sessions, iceberg, folder, file.parquet | drain, backup, aimed (3), kill, pause, worker disk |
| 305 | | values, names, pages, reuse, foreign, revoked, intruder | |
| 306 | 120 | orders, columns, days, swap, values | the default, after `--upgrade-from` 9b87dbd5 |
| 307 | | ledger, folder, file.parquet, iceberg, swap | power cut (2), rack power cut, hung disk, full disk (2), dead disk, aimed |
| 308 | | pages, heavy, ordered | one worker (2), two workers, add worker, worker disk, flicker, one way, damage |
| 309 | 150 | orders, columns, swap, values | the default, after `--upgrade-from` 9b87dbd5 |
| 311 | 150 | churn, s3-folder, s3-file.parquet, iceberg | bad store (2), aimed (2), pause, drain, lost replies |
| 312 | 130 | values, names, revoked, foreign, deletes, sessions | aimed (3), pause, backup, lost replies, isolate, damage |
| 313 | 120 | | |
| 314 | 90 | ledger, iceberg, s3-folder, folder, reuse | aimed (2), power cut, backup, bad store |
| 351 | 120 | ledger, folder, file.parquet, iceberg, slow | power cut (2), rack power cut, hung disk, full disk, dead disk |
| 352 | 40 | values, names, pages, reuse, foreign, revoked, intruder | none |
| 353 | 200 | ledger, slow | amnesia, poison, rivals, stranger |
| 354 | 120 | s3-folder, s3-file.parquet, churn, values | bad store (3), aimed, pause, kill |
| 355 | 200 | orders, columns, swap, values | rolling restart |
| 356 | 0 | swap | power cut |
| 357 | 120 | deletes, imports | aimed, poison, kill, pause |
| 358 | 150 | orders, columns, days, slow, ordered | add worker (3), hung disk, power cut, old disk, empty disk, damage, full disk |
| 359 | 1 | swap | poison |
| 360 | 130 | churn, values, names, iceberg, folder | hung disk, dead disk, rack power cut, aimed (2), amnesia, full disk |
| 361 | 130 | orders, pages, churn | damage (2), drain, worker disk, hung disk, one worker, power cut |
| 362 | 130 | sessions, swap, folder, file.parquet, intruder | aimed (3), power cut, pause, drain, isolate |
| 401 | 150 | ledger, sessions, swap, churn, names | aimed (3), pause (2), kill, lost replies, drain, damage |
| 403 | 150 | s3-folder, s3-file.parquet, file.parquet, iceberg, deletes, foreign | bad store (2), aimed (2), pause (2), kill, isolate |
| 404 | 130 | orders, columns, swap, values, sessions | the default, after `--upgrade-from` 9b87dbd5 |
| 405 | 150 | revoked, intruder, rights, names, churn, ledger | all coordinators, kill (2), pause, aimed, drain, damage, worker disk |
| 407 | 150 | orders, days, churn, ordered, imports | damage (2), drain, hung disk, power cut, pause, one worker, empty disk |
| 408 | 150 | sessions, ledger, folder, file.parquet, values | aimed (3), pause, all coordinators, lost replies, backup, one way |
| 409 | 150 | names, iceberg, s3-file.parquet, sessions | poison, pause (2), aimed (2), amnesia, bad store |
| 411 | 150 | ledger, sessions, swap, churn, names | aimed (3), pause (2), kill, lost replies, drain, damage |
| 412 | 130 | orders, columns, days, swap, values | the default, after `--upgrade-from` 9b87dbd5 |
| 413 | 150 | deletes, foreign, s3-folder, revoked, intruder, imports, churn | damage, drain, power cut, pause, aimed, bad store, all coordinators |
| 415 | 70 | ledger, sessions, churn, names, values, file.parquet, iceberg | aimed (3), pause, kill, lost replies, drain, damage |
| 501 | 150 | | |
| 502 | 150 | ledger, sessions, swap, churn, names, file.parquet | aimed (3), pause (2), kill, lost replies, drain, damage |
| 503 | 200 | ledger, slow, swap, names | amnesia, time travel |
| 504 | 200 | ledger, imports, days, file.parquet, placement | long hang, hung disk (2), power cut, full disk |
| 505 | 100 | stops, placement, hostile, exports, ledger, heavy | none, with `--no-automatic-layouts` |
| 506 | 130 | orders, columns, days, swap, values | the default, after `--upgrade-from` 9b87dbd5 |
| 507 | 150 | | the default, with the check as it was first written |
| 508 | 130 | s3-folder, s3-file.parquet, folder, file.parquet, iceberg, deletes, exports | bad store (2), aimed (2), pause, kill, isolate, wrong clock, backup |
| 509 | 110 | stops, hostile, pages, heavy, revoked, intruder, ledger | |
| 510 | 110 | | |
| 511 | 130 | ledger, sessions, iceberg, slow | deep amnesia (2), time travel, aimed |
| 512 | 150 | ledger, days, placement, heavy, file.parquet | long hang |
| 513 | 100 | heavy, pages, days, orders, ledger | garbled blocks |
| 514 | 80 | heavy, pages, days, orders, ledger | garbled blocks, with `--tls` |
| 515 | 120 | ledger, sessions, swap, churn, names, values | aimed (3), pause, kill, lost replies, drain, damage |
| 601 | 150 | | |
| 602 | 120 | orders, columns, swap, values, names, revoked | the default, after `--upgrade-from` 9b87dbd5 |
| 603 | 120 | moments, lent, heirs, sessions, values | aimed (3), pause, kill, lost replies, all coordinators, isolate |
| 604 | 130 | | |
| 605 | 130 | file.parquet, s3-file.parquet, iceberg, churn, orders, foreign | damage (2), aimed (2), bad store, pause, drain, worker disk |
| 606 | 130 | | |
| 607 | 120 | ledger, sessions, swap, names, churn | the default, after `--upgrade-from` 9b87dbd5 |
| 608 | 120 | revoked, intruder, rights, heirs, lent, stops, placement | all coordinators (2), kill, stranger, aimed, pause, flood |
| 610 | 120 | founded, file.parquet, s3-file.parquet, s3-folder, folder, moments | aimed (2), pause (2), kill, isolate, bad store, all coordinators |
| 609 | 130 | | |
| 611 | 60 | orders, days, swap, values, file.parquet | the default, after `--upgrade-from` 9b87dbd5 |
| 612 | 80 | heavy, pages, days, orders, ledger | garbled blocks |
| 613 | 110 | | |
| 614 | 70 | sessions, churn, names, moments, lent, heirs, founded, file.parquet | aimed (3), pause, kill, lost replies, damage |
| 615 | 40 | stops, ledger, founded | all coordinators (2), kill |
| 701 | 100 | ledger, sessions, iceberg, folder, orders, swap, slow, stops, lent | |
| 901 | 120 | | |
| 902 | 100 | ledger, sessions, swap, churn, names, moments, lent, heirs | aimed (3), pause, lost replies, kill, all coordinators, damage, drain |
| 903 | 100 | folder, file.parquet, s3-folder, s3-file.parquet, iceberg, founded, foreign, deletes | bad store (2), aimed (2), pause, kill, isolate, wrong clock, backup |
| 904 | 40 | orders, columns, swap, values, sessions, churn, names | the default, after `--upgrade-from` 9b87dbd5 with `--once-finalized sessions,night,churn,names` |
| 905 | 100 | ledger, imports, days, ordered, folder, file.parquet, iceberg, placement | power cut, full disk, hung disk, rack power cut, dead disk, long hang |
| 906 | 100 | ledger, slow, swap, exports | amnesia, time travel, deep amnesia, long outage |
| 907 | 60 | revoked, intruder, rights, stops, ledger | stranger, flood, all coordinators, rivals, poison |
| 908 | 100 | heavy, pages, reuse, orders | add worker (3), garbled blocks, one worker, worker disk, flicker, rolling restart, with `--tls` |
| 909 | 80 | stops, placement, hostile, reuse, lent, values, ledger | none, with `--no-automatic-layouts` |
| 910 | 60 | | one way, cut, empty disk, old disk, failing writes, lossy links, slow links, cut clients, two workers, no majority, blackout, garbled blocks |
| 911 | 30 | as 904 | as 904, with `--once-finalized churn` |
| 912 | 80 | ledger, sessions, swap, values | aimed (3), pause, lost replies, kill, all coordinators, with `-Dstowage.version.newest=4` |

Seeds 921 to 930 had the options of 901 to 910, in that order, except that 924 had those of 911. Each ran once and to its end, four at a time.
Seeds 931 and 932 had the options of 921 and 922, and ran once each, side by side, after the four fixes that followed 5b21e620.

The records of seeds 801 to 808 were lost with their machine, and with them their options and counts. From seed 902 on, runs that name faults had `--each-fault`.

Seeds from 351 ran beside those from 301, mostly to try new parts of the check. Up to seed 213, only 203 and 211 drew a drain, and 203, 206 and 211 a restore. In seed 202 three queries failed cleanly with 58030 while their rows were being fetched.
One's coordinator was cut off. The other two lost a worker, and at least one of those had sent rows already. P9 allows that.

## The runs for cluster version 6
These ran once each, two at a time, with nodes that started cold, on 32 cores that others were using too. Load is the median and the highest of the machine's load average.
Batches are those of `resent` that were confirmed after more than one sending.

| Commit | Seed | Load | Faults | Requests | Batches of JDBC, ODBC | Result |
|---|---|---|---|---|---|---|
| 6c070b0c | 1001 | 94, 108 | 13 | 4,926 | 2, 23 | Held |
| 9cd742a0 | 1002 | 102, 138 | 22 | 16,377 | 5, 49 | **Broken**: P21 and P22, and so P60, once, by [a cancelled query](#the-cancelled-query-in-seeds-1002-and-1006) |
| 54fee1f6 | 1003 | 113, 145 | 16 | 8,549 | 3, 35 | Held |
| 54fee1f6 | 1006 | 119, 145 | 13 | 9,266 | 3, 27 | **Broken**: P21 and P22, as in 1002, once. One job took 3.8 s of the clock to plan, which is not judged. |
| 5720158a | 1004 | 80, 92 | 15 | 2,227 | 3, 19 | Held |
| 5720158a | 1005 | 78, 92 | 12 | 13,361 | 6, 36 | **Reported as broken**: P48 and P50, once, by [a false alarm](#the-full-queue-in-seed-1005) |
| ff93362d | 1007 | 38, 53 | 21 | 6,239 | 3, 19 | Held. It is the only run after the fix of starving jobs, and after keys were carried on only where a driver cuts a batch. |
| 6c070b0c | 1012 | 85, 92 | 4 | 1,446 | | Held. No task was evicted. |
| 6c070b0c | 1014 | 80, 92 | 11 | 546 | | Held, with 3 evictions |
| 6c070b0c | 1016 | 108, 138 | 8 | 795 | | Held, with 37 evictions |

The last three tried new workloads, on workers that had been given a log line for each eviction. Seeds 1011, 1013 and 1017 are [below](#the-exchanges-in-seed-928).
The developers ran seeds 961 and 962 for [upgrades](one-release-at-a-time.md), and 1101 and 1102 for [keys](key-claims.md).

| Seed | `--seconds` | `--only` | `--faults` |
|---|---|---|---|
| 1001 | 120 | | |
| 1002 | 120 | orders, columns, days, swap, values, names, sessions, resent | the default, after `--upgrade-from` cbe1aa43 with `--once-finalized 'resent writer,sessions'`, since that release stores batches twice and accepts late keys |
| 1003 | 120 | heavy, stops, names, values, types, intruder, revoked, erased, closed, resent | |
| 1006 | 120 | folder, file.parquet, s3-folder, s3-file.parquet, iceberg, founded, imports, moments, lent, resent | bad store (2), aimed (2), pause, kill, isolate, all coordinators |
| 1004 | 120 | crowded, stops, types, erased, resent | |
| 1005 | 120 | sessions, ledger, swap, churn, names, values, revoked, closed, moments, resent | aimed (3), pause, kill, lost replies, all coordinators, damage, with `--each-fault` |
| 1007 | 120 | crowded, stops, heavy, sessions, resent | |
| 1012 | 40 | types, erased, closed, heavy, stops | none |
| 1014 | 50 | crowded, with ten writers and half the work for each | kill, pause |
| 1016 | 60 | crowded | kill, pause |

### What version 6 promises, and what reaches it
| Promise | Reached by | Not reached |
|---|---|---|
| A task that yields or is evicted changes no answer, and leaves no rows | `crowded`, which is new. `heavy` beside `stops` evicted nothing. | |
| Users get equal shares, and small jobs pass large ones | The fault `rivals`, for shares | How long a small job waits: `bench small-beside-large` |
| A key is claimed first. A repeat gets the first row counts and rows, and a late key is refused. | Every keyed write, `sessions` and `resent` | Results of more than 1 MB |
| A key covers the parts of a driver's batch | `resent`. A JDBC batch is slow, so a run has only a few. | The row counts of ODBC, which pyodbc does not tell. psycopg2's batches, and a write without a key after a batch. |
| Views, grants and jobs follow an object that is renamed or moved | `names`, `swap`, `lent`, `heirs` | Lasting OIDs, and moves within a search path |
| COMPACT erases deleted rows and dropped columns from every copy | `erased`, which is new | Second layouts, stored joins, and a transaction that is open meanwhile |
| A new cluster is closed, and a user's own schema hides no shared table | `closed`, which is new. All other runs open `public`. | |
| An upgrade is a stop and a start, and kills during it lose nothing | `--upgrade-from` | Its kills are not aimed at the migration, as those of `UpgradeTest` are. Going back. |
| NUMERIC has PostgreSQL's digits, and equal values of any scale meet | `types`, which is new | Files and Iceberg |
| INTERVAL, TIME, json, jsonb and CHAR(n) are stored, and can be keys | `types` | Files and Iceberg |
| ALTER COLUMN ... TYPE converts all rows or none, beside other writers | `types`, and the upkeep of `ledger` | |

### The cancelled query in seeds 1002 and 1006
A keyed `SELECT count(*), now()` was cancelled by its client, and got 57014. Its job was `done`, and its repeat got the rows, so one key had two outcomes. **It was a bug of the system,** and needed no fault.
A keyed query's rows are read ahead and kept, and its key ends before the first of them is sent. A cancel in between closed `KeptRowStream`, which then gave a definite error.
Since 4dfa5197 the client gets 40003. The test is `KeptRepliesTest.aCancelAfterAQuerysKeyIsDoneGivesNoDefiniteError`, which failed before. Neither seed was run again.

### The full queue in seed 1005
Before the first fault, a transaction that had been confirmed was sent again. Its repeat had to fill a temporary table, and the queue of six was full. It got 40003, with "has been committed" and the text of the 53000.
**The system was right, and the check is at fault.** [The manual](../docs/job-keys.md#what-a-repeat-gets) gives that answer for whatever goes wrong in the repeat of work that has succeeded, and cbe1aa43 has the same message.
A plain 53000 would say that nothing was published. The check accepts a full queue as the cause of a 53000, but demands a fault for a 40003.

The seed was not run again. From seed 2003 on, the verdict accepts that 40003 only if it quotes a full queue with a time to try again, its write is confirmed, and the job that it names is that key's and is done.
Four forged records that each lack one of these are caught. The rule needs a second reader.

One query of this run took 25.6 s to plan. A coordinator was paused for 25.5 s.

## Groups, takeovers, computed copies and pools
The check's cluster has 12 cores and idle links, so by itself it had one group and computed no copies. No task was large enough to split, and no fault was aimed at a takeover.
[P91 to P100](../docs/guarantees.md) list what is promised of these.

| Mechanism | Reached by | How a run shows it | Not reached |
|---|---|---|---|
| Groups widen, narrow, move and merge | `groups`, `regroup`, `--small-groups` | It counts finished REGROUPs, by hand and by the system | Widening for load; more copysets than slices, which needs 16 machines |
| Splits | `splits` | Its plans have 4 to 8 tasks for one slice, under scans, joins, aggregates and windows | Splits of receivers and of writes |
| Adoption after a write to an input | `takeover` | It counts jobs that were still orphans after the write | External inputs |
| Computed and streamed copies, and the file format | `computed`, `--computed-copies`. Every run compares all copies byte for byte. | The workers' counts of computed bytes | The higher coding levels, unless `slow links` calls for them |
| Pools | `pooled`, `rival pools` | Samples of `system.pools`, and each user's jobs | How much sooner a priority or a deadline ends a job |
| Several disks | `one of two disks` | `stowage_failed_disks` | One of them that hangs or fills alone |
| Kept plans, new joins and exchanges | `groups`, and every workload that repeats a query | Only by the answers | Relays |
| Stolen tasks, stages that start singly, repair | Any run | Only by the answers, and by `min_copies` | File lists that outgrow the catalog's memory |

Each seed ran once, two at a time, with nodes that started cold, at load averages of about 15 to 135 on 32 cores. Regroupings are by hand and by the system. Orphans are jobs that were taken over after a change of their tables.

| Commit | Seed | Faults | Requests | Regroupings | Orphans | Result |
|---|---|---|---|---|---|---|
| 524fed50 | 2001 | 9 | 5,859 | | | **Reported as broken**: P38, once, [across a layout's refresh](#the-two-bounds-in-seed-2001) |
| 524fed50 | 2002 | 15 | 3,552 | | | Held |
| da950d66 | 2003 | 12 | 11,460 | 192, 69 | 3 | Held. Over 159 MB of copies were computed. |
| da950d66 | 2004 | 11 | 5,308 | 75, 1 | 5 | **Reported as broken**: P19 and P61, 27 times, by [the check's slip](#slips-of-the-new-workloads). Shares of 1 and 3 got 130 and 430 jobs. |
| c8d1d001 | 2005 | 16 | 5,850 | 91, 27 | | **Reported as broken**: P70, five times, by [the check's slip](#slips-of-the-new-workloads) |
| da950d66 with a planted bug | 2006 | 8 | 2,158 | | 6 | **Missed [the bug](#a-planted-bug-in-adoption)** |
| c0e4422d | 2007 | 21 | 15,424 | 65, 33 | 2 | Held |
| da950d66 with a planted bug | 2008 | 7 | 1,128 | | 9 | Caught it in five jobs |
| c0e4422d | 2009 | 4 | 6,557 | 0, 8 | | Held. [Seed 1005's answer](#the-full-queue-in-seed-1005) came again, and was accepted. |
| c0e4422d | 2010 | 17 | 10,791 | 264, 75 | 14 | Held. It grew from three workers to six. |
| 32cf591f | 2011 | 18 | 5,000 | | | Held |
| 32cf591f | 2012 | 10 | 8,205 | 191, 45 | 5 | Held. Shares of 1 and 3 got 118 and 418 jobs. |
| 67acb4bc | 2013 | 11 | 4,325 | 0, 19 | | Held |
| 67acb4bc | 2014 | 11 | 3,961 | 126, 28 | 6 | Held |

In seeds 2001, 2007, 2011 and 2013 the longest planning took 7 to 26 s of the clock, faults included, which is not judged.

| Seed | `--seconds` | Small groups, computed copies | `--only` | `--faults`, with `--each-fault` if several |
|---|---|---|---|---|
| 2001 | 120 | Both, with slices of 64 KB | | |
| 2002 | 120 | Both, with slices of 64 KB | heavy, pages, types, ordered, orders, days | |
| 2003 | 150 | Both | groups, computed, pooled, ledger, regroup | takeover, one of two disks, kill, pause, worker disk, aimed, one way |
| 2004 | 120 | Copies | splits, groups, pooled | rival pools, takeover, one worker, kill, damage |
| 2005 | 150 | Both | groups, computed, splits, days, columns, slow, regroup | power cut, one of two disks, drain, dead disk, hung disk, full disk, rack power cut, two workers |
| 2006, 2008 | 70, 50 | | swap | takeover |
| 2007 | 120 | Both | sessions, churn, columns, slow, pooled, groups, resent | takeover, flood, aimed, one of two disks, lost replies, all coordinators, cut, slow links |
| 2009 | 60 | Groups | sessions, churn, crowded, pooled, swap, resent, orders | none |
| 2010 | 170 | Groups | heavy, groups, regroup, pooled | takeover (2), one of two disks, takeover, flicker, takeover (2), add worker, takeover, add worker (2), one way |
| 2011 | 120 | | | |
| 2012 | 110 | Both, with `--tls` | groups, computed, splits, pooled, regroup, slow, erased | takeover, one of two disks, rival pools, damage, takeover, rack power cut, old disk |
| 2013 | 90 | Both | | |
| 2014 | 90 | Both | groups, splits, pooled, regroup, slow | takeover, one of two disks, failing writes, takeover, no majority, aimed |

### The two bounds in seed 2001
A join with a grouping moved 465,317 bytes, and the next job, the same query under `naive`, moved 461,981. The check takes the tables to be at rest by then, but the system was refreshing a second layout of one.
The run's disks were started again, and gave all the same figures:

| The layout | Logical plan | `aware` | `naive` |
|---|---|---|---|
| Not used | An aggregate below the join | 465,317 | 840,693 |
| Used | As written | 150,207 | 461,981 |

So each job kept its own bound, and the check had compared two snapshots. The rule [has since been replaced](#the-new-rule-for-p38).
It also shows [W9](promises-audit.md#where-the-documents-promise-less) in a real job. The early aggregate was expected to halve the rows and merged none, so **`aware` moved 0.7% more than the naive plan of the query as written.**

### Slips of the new workloads
Both were corrected, and those judgements were given again from the same records, where they then held. Both need a second reader.

- **Seed 2004.** The model of `splits` has one row for each 1,000, and the verdict compared `UPDATE 18000` with its 18. It now multiplies, and still demands the exact count.
- **Seed 2005.** `regroup` altered tables whose workloads say that nobody else does. Each 40001 had a client's confirmed REGROUP of that table within its transaction, which is a listed conflict.
  The verdict now accepts it only with such an overlap. A REGROUP in the background excuses nothing: those gave way to open transactions, with 55006.

### A planted bug in adoption
A client cannot see that work was adopted. So a build was given a bug: `InheritedTasks.Share` ignored a task's files. In seed 2006 three of four changes happened to be of columns, which change the plan too, and half of the jobs had ended or been cancelled.
The changes now come in turn, the jobs are longer, and the fault strikes sooner. Seed 2008 then had three stale answers, and two that mixed two snapshots.

### What these runs missed
Reviews found bugs in builds on which the check had held. A takeover ignored `max_jobs`, but the check judges that limit only while no coordinator is at fault. A cursor kept a pool's place, but `pooled` opens none.
A large first INSERT failed other transactions, but the check fills its tables before its clients start.

### A limited pool is often idle
No sample of seeds 2003 and 2004 had more than `max_jobs` running. But in 225 of seed 2004's 496 the pool ran nothing while jobs waited, faults included.
Each place that the catalog deals out is good for one job, and these jobs are short. The manual allows that wait.

## History, keys, random values and jobs that recur
[P110 to P151](../docs/guarantees.md) list what is promised of these. Their authors wrote `past`, `keys`, `claims` and three queries of `values`. A model that wrote none of the system read those, and added the rest.

| Mechanism | Reached by | What was added | Not reached |
|---|---|---|---|
| History and clones | `past` | A retention by hand where disks are filled | FOR TIMESTAMP, rights, and the notices of erasure |
| Backups with rows | `whole backup` | All of it. Copying and restoring each meet a fault, and the new cluster loses a disk at once. | S3; a command that is killed; the rows of tables other than the ledger, which must only be readable |
| Reruns | `reruns` | All of it. `sessions` never corrected a source. | External files, `--rerun`, backfills |
| Keys | `keys`, `claims` | `claims` only counted duplicates, so a lost or wrongly refused claim passed. Neither had a forged record. | Partial indexes |
| Random values | `dice` | All of it | No run counts the tasks that were repeated. |
| Arrays, row functions, recursion | `values` | | Stored arrays |
| Fingerprints first | `doubles` | All of it. A run counts the jobs that sent under half of their `shuffled_bytes`. | |
| Two widths | `--two-widths` | All of it. With its 12 cores, the check's cluster had only one. | Widening for size |
| Patches and materialized views | `patched` | All of it. A run without a patch fails. | A patch's bytes against a real run of `naive`, where [a bug is open](../README.md#known-issues) |

Each seed ran once, one at a time, at load averages of 13 to 90 on 32 cores. All had `resent`. In each that held, 4 batches through JDBC and 22 to 51 through ODBC were sent again.

| Commit | Seed | Faults | Requests | Patches | Result |
|---|---|---|---|---|---|
| 59338284 | 3001 | 20 | 9,066 | Not built yet | **Broken**: P26, twice, by [a recursion](#the-recursion-in-seed-3001) |
| 59338284 | 3002 | 16 | 2,956 | | Held |
| 20ed3b50 | 3003 | 19 | 8,840 | 72 | Held |
| 20ed3b50 | 3004 | 21 | 16,005 | 118 | **Broken**: P26 and P110, 276 times, by [evicted history](#the-evicted-history-in-seed-3004) |
| 04c8926c | 3005 | 15 | 6,458 | 57 | Held |
| 04c8926c | 3006 | 17 | 9,940 | 65 | Held |
| 592c161d | 3007 | 17 | 11,508 | | **The check failed**, by [a slip in its new rule](#the-new-rule-for-p38). No promise was broken. |
| 592c161d | 3008 | 11 | 6,994 | | Held |
| 592c161d | 3009 | 20 | 15,325 | 46 | Held |

Six jobs were planned for over 3 s of the clock, and one for 19 s. Five of them read Parquet files, and each request that fits one of the six overlaps a pause, a cut or a lost majority.

| Seed | `--seconds` | Options | `--only`, beside `resent` | `--faults`, with `--each-fault` |
|---|---|---|---|---|
| 3001 | 100 | `--two-widths` | past, keys, claims, reruns, dice, doubles, values, groups, patched | kill, whole backup, worker disk, aimed, flicker, pause, one way |
| 3002 | 100 | | The default workloads | |
| 3003 | 120 | `--two-widths --computed-copies` | patched, dice, doubles, groups, sessions, reruns | worker disk, aimed, flicker, damage, all coordinators, two workers, lost replies, kill |
| 3004 | 110 | | past, keys, claims, patched, ledger | power cut, whole backup, full disk, worker disk, dead disk, drain, rack power cut, whole backup, hung disk |
| 3005 | 110 | `--small-groups --tls` | values, past, patched, reruns, keys, claims, erased | |
| 3006 | 100 | | past, values, patched, ledger | full disk, whole backup, power cut, full disk, worker disk |
| 3007 | 90 | | names, types, ordered, iceberg, foreign, deletes, revoked, intruder, s3-folder, s3-file.parquet, imports, exports, moments, lent, heirs, founded | |
| 3008 | 80 | `--small-groups --computed-copies` | heavy, pages, splits, computed, pooled, placement, stops, dice | takeover, one of two disks, one worker, no majority, wrong clock |
| 3009 | 90 | `--two-widths` | ledger, swap, folder, orders, patched, past, keys, claims, reruns, dice, doubles, values, groups | aimed, worker disk, kill, whole backup, pause, one way, all coordinators |

No run had an upgrade, or `reuse`, `hostile`, `crowded`, `churn`, `regroup` or `closed`. Of the 112 forged records, 97 were tried on these runs, and each was caught. Most of the others need workloads or faults that were not run.

### The recursion in seed 3001
A WITH RECURSIVE query failed with 42704, because a second layout of its table was dropped while it ran. The layouts that a recursion read were neither checked nor pinned.
A fuzzer had found the same cause, and 7ba8b81d fixed it. No answer was wrong. Seeds 3005, 3006 and 3009 ran the same query on the fix.

### The evicted history in seed 3004
One worker's disk was full from 70 s to 96 s. From 71 s on, 219 readings and 57 writes were told that their version was not kept (42P01). None got other rows.

- **Mostly the workload was wrong.** [The manual](../docs/history.md#what-it-costs) lets a full disk evict history, unless its retention was set by hand. So `past` now sets one, in runs that fill disks and in no others.
  The verdict is unchanged, and still demands every version. The seed was not run again; 3006 filled disks four times and held. This needs a second reader.
- **It also showed a bug.** Eviction went on for nine seconds after the disk was freed, and took versions that were published meanwhile. A full disk's limit stood for twelve seconds, so that it should not fall before the evicted files were deleted, but it could not rise either. 592c161d fixed that.

It remains so that one disk which something else fills for a few seconds can end the default history of all tables that have files on it.

### The new rule for P38
The old rule compared adjacent jobs among the last hundred, and took the layouts to be at rest. Now every last reading's two jobs are compared, 21 to 66 pairs a run, and `system.layouts` is listed before and after each pair.
If it changed, both run again, up to ten times. The last pair always counts, so no query is excused. Two forged records show that. It needs a second reader.

The rule also fails a run in which some workload had no pair. In seed 3007 that hit `names`, whose tables were all gone by then, so that only its listing was read, which is no job.
Listings are now left out of that guard, and the same record then held. It is not counted among the seeds that held.

## The worker that froze in seed 306
The cluster had been upgraded from 9b87dbd5, and was being rolled back. One second after a worker had started again **with the old build**, and 0.2 s after the next worker was killed,
it fell silent for the remaining two minutes. Its process lived, but sent no heartbeat, did not report itself healthy and logged nothing. No answer was wrong.

**The cause is not known, and the present build may share it.** No stacks were taken; the check now takes them. No class of the worker has a cycle of static initializers. Neither seed 355
nor 132 further restarts under load, half of them of the old build, brought it back, so it has no script. A guess is that both carriers of its virtual threads were pinned while classes were first loaded.
Such a deadlock [has since been reproduced in the JVM alone, and nodes now get out of it](bugs/job-node-freezes-without-carriers.md). That it was this one is likely, and not proved.

## The upgrade in seed 404
It was the first upgrade with the workload `sessions`, which aims at bugs of 9b87dbd5. Of the 72 writes behind its breaches, 70 were sent only to coordinators that still ran that build.
The other two reached new coordinators before `upgrade --finalize`: a transaction under a used key, with other rows in its COPY, was taken for a repeat and not refused with 22023.
That is [`outcome-key-drops-other-write`](bugs/outcome-key-drops-other-write.md), whose fix stores a new field and so waits for cluster version 5. None was sent after the upgrade was finalized.

## The garbled messages in seed 513
The new fault `garbled blocks` overwrites two bytes in large packets between workers. No answer was wrong, but two queries failed with XX000 while it was on.
Their stacks show a reply with too few portions, and a request for a block that did not exist. So it had hit the message around the blocks, which has no checksum.
Between real machines TLS protects those bytes. On loopback without TLS only faulty memory could change them, and the documents did not provide for that at 9b87dbd5 either.
So it was at first counted as a fault beyond the promises, and not as a bug. The fault and the verdict are unchanged, and seed 514 has the same fault with `--tls`.

**A second reader did not agree.** It is true that the documents name no such fault. But P6 says that a damaged block is never an empty partition, and these are the bytes that tell whether a partition is empty.
That no answer was wrong was luck: the same two bytes in another place make a query leave out rows. It is the bug [`job-garbled-reply-loses-rows`](bugs/job-garbled-reply-loses-rows.md).
Its fix moved those bytes by 13 places, and its script with them. The script's author found that as strict: it looks for the same bytes, and cannot hold unless it has changed them.

## The upgrade in seed 602
It was the first upgrade with the workload `names`. One listing, at 61 s, lacked a view that a transaction was renaming just then. Its coordinator ran 9b87dbd5 until 70 s.
That is [`sql-catalog-query-sees-half-a-commit`](bugs/sql-catalog-query-sees-half-a-commit.md), whose fix waits for cluster version 5.

## The upgrade in seed 607
It was the first upgrade with the workload `churn`, and it ended before any coordinator had the new build. The wrong outcomes are those of the old coordinators that `sessions` aims at, as in seed 404.
Their UPDATEs of a table that had been replaced by its own copy then filled two workers' heaps, [as in seed 401](bugs/job-update-of-many-files-fills-heap.md). The one with the old build ended, and came back.
**The one with the new build did neither**, which is [a bug of its own](bugs/job-worker-with-full-heap-lingers.md).

## The upgrades in seeds 801, 904 and 911
Seed 801 had 57 breaching requests, all before the upgrade was finalized. Coordinators of 9b87dbd5 served 53, and no change to this release reaches those.
The other four were [`outcome-key-drops-other-write`](bugs/outcome-key-drops-other-write.md) on new coordinators at cluster version 4, as in seed 404. That was a bug of this release, since a cluster may stay at version 4, and 1f28b012 fixed it.
Seeds 904 and 911 had 5 and 65 breaching requests, and every sending of each went to a coordinator of 9b87dbd5. Seed 912 ran the fix with all nodes at version 4, and no write was dropped.

## The exchanges in seeds 805 and 908
A join of tables with fitting layouts had one exchange. In seed 805 it was an `Align`, both times within a second of a worker's kill. In seed 908 eight of 100 such jobs had one,
each while a worker was away or blocks were being garbled. Their plans were not kept; those that were looked at had moved between 3 and 486 KB, where the naive plan moves over 2 MB. Their answers were right, and no job had an exchange while the cluster was well, there or in seed 909.

The verdict was not eased, so such runs fail. **It was not counted as a bug of the system.** When no worker that can be reached holds both inputs of a partition, the job must move that partition, wait, or fail.
P50 wants it to go on, and the agreed design says that "if one partition has no common holder, only that one is read remotely".

## The upgrade in seed 924
Every breaching request was sent before the upgrade was finalized. All but two went only to coordinators of 9b87dbd5.

- **A keyed batch** was confirmed by an old coordinator, and its repeat got 22023 from a new one. That is the open [`outcome-message-key-across-releases`](bugs/outcome-message-key-across-releases.md).
- **Another write under a used key was acknowledged and dropped by a new coordinator** (P24). An old coordinator had committed a transaction under that key. One with other rows in its COPY then got `COPY 0` and `COMMIT`, and not 22023.
  9b87dbd5 records nothing of those rows, so the new coordinator has nothing to compare, and a refusal would also hit true repeats. It is the limit that [the fix at version 4](bugs/outcome-key-drops-other-write-at-version-4.md) names as its cost.
  No earlier run is recorded as showing it, and it had no script at 5b21e620.

## The exchanges in seed 928
Twelve of 77 jobs over fitting layouts had an exchange, and moved between 89 and 297 KB, where the naive plan moves over 2 MB. Their answers were right.
Nine began while blocks were being garbled or workers killed, as in seed 908.

**Three began with every worker up, 1.8 to 3.7 s after the garbling had ended.** The next, 9 s after it, had no exchange. Their plans were not kept. There were two guesses: rows that were inserted during the fault lay on other workers until repair moved them,
or the coordinators still left out workers that jobs had failed to reach.

**The second is the cause, and it also brings about the first.** Three runs of `--only reuse --faults 'garbled blocks' --tls` showed that. Their coordinators were a scratch build of 6c070b0c that logged,
for each partition without a common holder, the holders of its files and the workers that the attempt left out. The check now keeps such jobs' plans, and that of job 1102 in seed 1011 has an `Align` below the join.

| Seed | Faults | Load | Jobs over fitting layouts | With an exchange | Of those, after the fault |
|---|---|---|---|---|---|
| 1011 | As drawn, for 120 s | 93 | 173 | 24 | 2, within a second |
| 1013 | For 150 s, with a fifth of the large packets garbled and 45 s of calm after each round | 82 | 213 | 20 | 9, up to 41 s later |
| 1017 | As 1013, but no attempt left out a listed worker | 88 | 188 | **0** | 0 |

So 1011 and 1013 broke P30, and 1017 held. Its jobs reported more workers as unreachable than those of 1013, 408 times against 254. No answer was wrong, and no exchange moved more than a tenth of the naive plan's bytes.

1. Under TLS a garbled packet breaks its connection, so jobs give up all workers in turn. Each coordinator lists them in its own `UnreachableWorkerList`, for a minute or more. Only time or a restart clears that list.
2. An attempt leaves out a quarter of the workers at most, which is one of six. Which one differs between coordinators, and from moment to moment.
3. So **writes go on missing a member of their partition's home after the fault,** and not always the same one. Readers leave out yet another.

For example, 41 s after the fault a partition's home was workers 2, 3 and 4. Two new files of `ra` were on 2 and 4, and `rb` could be read on 2 and 3. The attempt left out worker 2, although it was well.
In seven of the nine, a file from the time of the fault also still lay partly on substitutes, up to 16 s after it.

**It costs bytes and no answer, so nothing was changed.** Not leaving workers out is no fix: with one link cut for good, every job would wait six seconds.
The fix would be to end a suspicion as soon as the workers that failed to reach its worker can fetch from it again. That would also give the cluster back a sixth of its cores sooner.

## Requests that the check does not send
Three runs with other clients and another verdict used the check's cluster and faults: seeds 951 and 952 at 3cd12ced, and 953 at 5287bc1e, with 36 faults and 8,917 requests.

- **Held:** 1,174 keyed COPYs whose consumer took files, folders and `_SUCCESS` away at once were each delivered once. Writes that read a listing and a busy table saw one moment, and lost no race.
  No repeat of a transaction that dropped the source of its temporary tables reached a published namesake. Joins, sorts and groupings that spilled 4 GB were right while their scratch files were damaged 52 times (P6).
- **Held, on a small cluster:** the workers' cores were idle 1.2 s after a cancel, a timeout or a lost client (P44), automatic layouts kept a budget of 10% (P36), and no query waited over 1.4 s when two of four workers were killed under its second layout (P34).
- **Broken:** P24 by `outcome-cancelled-execute-repeat-told-other-job` in seed 951, and P25 and P73 by `outcome-lost-transaction-export-uses-key` in seed 953. Both were seen in the list of errors, and then repeated by scripts.
  Cancelling 29 forms of keyed write at random steps then led to [`outcome-error-after-savepoint-then-published`](bugs/outcome-error-after-savepoint-then-published.md) (P21, P22).
- Seed 951 also reported an exchange in every join, which was its own slip: it counted the gathering of `count(*)`. Seed 952 asked for rows, and none of its 203 joins had one.

## Changes to the check
- **The form `driver`** (BEGIN, a key, an INSERT, COMMIT) took the INSERT for the step that publishes. That was the bug `outcome-keyed-transaction-split`: a key
  names the whole transaction. Now COMMIT publishes. The check's keeper, who did not write that change, found it right and stricter: rows that are seen before COMMIT
  is sent are now a breach, and a forged record shows that.
- **A ledger of more than 3,000 rows was not judged at all,** since the record kept only a digest of the rest. That left out 297 readings of seed 203, the last among them.
  From seed 204 on, all its rows are kept.
- **Added, and run only when named,** so that earlier seeds keep their choices: the workloads `ordered` (P2), `iceberg` (P81) and `sessions` (P7 for READ ONLY and isolation,
  P24, P83 for `run`), and the faults `drain` and `backup` (P59).
- **Added from seed 305 on, and run only when named:** the workloads of `meaning.py`, `layouts.py` and `access.py`, `churn`, `imports` and those on S3; the faults of `disks.py`,
  `add worker`, `amnesia`, `poison`, `rivals`, `stranger`, `bad store` and `rolling restart`; and `--upgrade-from`. Each new judgement has a forged record that it catches.
- **Two false alarms were the check's own.** In seed 305 its auditor used a connection from before the last blackout, long after that; it now connects anew.
  In seed 357 its operator cancelled the job of `poison`, which now belongs to `admin`, whose jobs the operator leaves alone. No judgement was changed for either.
- **Both of these were looked at again** by the check's next keeper, who wrote neither. **Each is as strict.**
  - *Seed 305.* The record shows the blackout at 215.4 s, the auditor's last request at 214.7 s, and its next at 262.5 s on the same connection, which failed at once. Nothing promises that a connection outlives its coordinator.
    The same request is still sent, and any error of it is still a breach. It is slightly stricter, since that error also ended the wait for unfinished jobs.
  - *Seed 357.* The record shows the operator's `CANCEL JOB` for both jobs, 1582 and 4495, so 57014 was right. The verdict still demands `failed` with 58000, within the same time and number of deaths.
    Nothing that counts deaths, isolates a job or takes it over asks who its user is, so `admin`'s job takes the same path.
- **In seed 407 the check itself failed.** An importer was writing its input files to the location's disk when the last power cut struck that disk, and its thread ended with EIO. It now sends nothing for
  that batch and goes on; any other error still fails the check. No judgement was changed, and the seed was not run again.
  That excused any EIO. From seed 503 on the importer records its error, and the verdict fails the run unless a power cut (for EIO) or a full disk (for ENOSPC) struck that very disk at that time.
- **Added from seed 503 on.** In every run: a write that was rolled back is not `done` (P27), a refused job is in `system.jobs` (P41), and no temporary table outlives its session (P76).
  Only when named: the workloads of `service.py` (P11, P18, P27, P40, P43, P44, P83, P90), `--no-automatic-layouts` (P36), `--tls`, and the faults `garbled blocks` (P6), `long hang`, `deep amnesia` and `time travel`.
  Each new judgement has a forged record that it catches. A run also says whether its hung disks and wrong catalog disks were felt.
- **In seed 505 the new verdict itself failed,** since it looked a statement up by the wrong number. It was corrected, and given from the same record.
- **In seed 503 `amnesia` was reported as not felt,** because the check did not know the words in which members refuse to start on empty disks. Their logs have those words.
- **In seed 515 the verdict failed on a write without a key that a full queue had refused,** since it looked for that write's SQL error. Such a write has none to compare with PostgreSQL's,
  and is still judged as not published. The verdict was given from the same record.
- **The rule for a skipped import, and the corrections after seeds 505 and 515, were looked at again** by the check's next keeper, who wrote none of them.
  - *The import.* **It is stricter.** Before, any EIO was excused. Now the error must fit a fault of that disk at that time, and one outside the location always fails the run. ENOSPC is newly excused, but only while the check
    itself has filled that disk. Nothing has been sent by then, so no answer escapes the verdict. The forged record is caught.
  - *Seed 505.* **It is as strict.** The number in a large plan's comment is not its request's, so the verdict had looked at other requests' times, or failed. It now finds the request by its text, which that number makes unique. The limit is still 3 s.
  - *Seed 515.* **It is as strict.** The new condition changes only cases in which the verdict ended with an exception. 53000 was never compared with PostgreSQL's errors, and a refusal must still give a time to try again, or have a fault.
    A new forged record shows that the rows of such a write would be caught.
- **Added from seed 603 on, and run only when named:** the workloads of `together.py`, for listings beside rows (P3, P67), temporary views (P75), replaced users (P72, P85) and Iceberg's CREATE (P81). Each has a forged record that is caught.
- **From seed 901 on,** `moments` no longer excuses 40001, `heirs` expects a division by zero only where it sent one and then demands it, `lent` requires that a refused DROP left its table and that a view ends with its session,
  and a last reading of `lent` or `founded` that fails is a breach. `--each-fault` and `--once-finalized` are new.
  The check's next keeper, who did not write this, **found it stricter**: it removes no judgement, runs without the new options make the same choices, and its five new forged records were caught, in the records of seeds 902 and 903.
  `--once-finalized` sends less during an upgrade, so a run with it does not replace one without.
- **For version 6,** `resent`, the new upgrade and the verdict on repeats came from the developers of keys and upgrades. [A second reader](changed-fault-tests.md) tightened two of their rules.
  `types`, `erased`, `closed` and `crowded` run only when named, and each has a forged record that is caught. The new types are not in `values`, which must still run on the earlier release.

## Seeds 12001 to 12007
A model that tested the core ran them at b04f54890. Six held. Seed 12003 reported a 40001 with no conflict, as 9202 had: in both, a client's ADD LAYOUT overlapped the transaction, which is a listed conflict.
The verdict now counts that as it does a REGROUP. It no longer accepts 40003 for a committed repeat on a full queue, since that is fixed.

## Seeds 13001 to 13018
A model that tested the core ran all but 13017 at 00b20f13c: 17 runs with 275 faults and 118,821 requests. Together they named every workload and fault that comes only when named, and 13011 upgraded from d6fb2cd8. Thirteen held.

| Seed | Reported | Why, and what was changed |
|---|---|---|
| 13006 | A 40001 with no conflict | The only writer had left its transaction open, and sent its next INSERT. The verdict now counts that as a conflict. |
| 13007 | A restored table could not be read | The check sent DISTINCT for a json column, which PostgreSQL refuses too. It now reads whole rows as JSON. |
| 13008 | Unequal shares | `crowded` ran as one of the rivals. Seed 13016 had the same faults without it, and held. |
| 13018 | A client never learned an outcome | It was told 700 times that its work "has been committed", since a COMPACT had ended its query's kept rows. It now stops there, and the verdict demands that COMPACT. |

Other changes make the check stricter:
- A sending that its client had left excused "a later sending took its key" at any later time. It now does for two seconds, or beside a fault.
- `max_jobs` is also judged during faults of coordinators and members.
- `--default-retention` keeps the tables' history, and `drain` first adds the workers that have not joined, for one of which seed 9104 had waited. Seed 13101 had both and a closed `public`, and held.

The two new excuses each have a forged record, which is caught in that of seed 13006.

A pair of byte counts is still taken again if a layout changed within it. Its `aware` job is held to its own `naive_bytes` all the same.

## Seeds 14001 to 14010
They ran at 550d96c9, three at a time beside a full run of the tests: 210 faults and 88,389 requests. **All ten held,** and none was repeated. Each had 180 seconds. Later commits change only `stowage run`, tests and documents.

| Seed | Workloads | Faults |
|---|---|---|
| 14001 | `patched`, `reruns`, `dice`, `doubles`, `heavy` | Takeovers, kills, pauses, one-way cuts, aimed faults, garbled blocks |
| 14002 | `groups`, `regroup`, `splits`, `computed`, `orders`, `keys`, with small groups and computed copies | Added and lost workers, their disks, kills, pauses, one-way cuts, flicker |
| 14003 | `ledger`, `orders`, `past`, `keys`, `claims` | Time travel, both kinds of amnesia, kills, old disks |
| 14004 | `erased`, `patched`, `sessions`, `churn`, `imports` | Power cuts, and hung, full and dead disks |
| 14005 | Iceberg, S3 and exports | A bad store, lost replies, a long outage, aimed faults, kills, pauses, one-way cuts |
| 14006 | `resent`, `sessions`, `past`, `days`, `columns` | One of two disks, a backup, cut clients, all coordinators, no majority, aimed faults, one-way cuts |
| 14007 | `values`, `names`, `types`, `moments`, `lent`, `heirs`, `ordered` | Drains, a whole backup, a rolling restart, kills, cuts |
| 14008 | The default | The default |
| 14009 | `revoked`, `intruder`, `stops`, `placement`, `hostile`, `pages`, with TLS | A stranger, a poison job, wrong clocks, kills, pauses, isolation |
| 14010 | The default, with an upgrade from d6fb2cd8 | The default |

## After the new scheduler, health and planner of nights
A model that wrote none of that code ran seeds 27101, 27104 and 27106, with 63 faults, 20,209 requests and 6,574 answers compared. Nothing was lost or wrong.
P26 was reported once, for the deliberate 55000 of a night's run that another run had overtaken, which `verify.py` does not know yet. Seed 27102 did not start, because the workloads `heavy` and `past` both create a table `h`.
No worker stayed paused for 20 s, no two writers met in one table's subpartitions, and no night ended stale.

## Seeds 28102 to 28108
A model that wrote none of the product's code ran them at e651e260c, after the changes to moved outputs, commits, mirrors, the audit and drivers' batches. Each ran once, on six cores of a busy machine, with `--each-fault`.
They had 61 faults and 18,625 requests, and 5,159 answers were compared. **All four held,** and no log said that the catalog had gone back in time. The check's own two faults [had been mended](changed-fault-tests.md#two-faults-of-the-promise-check), and its three new forged records were caught.

| Seed | Workloads, beside `ledger` | Faults, before the last blackout and lost disks |
|---|---|---|
| 28102 | `heavy`, `past`, `sessions`, `resent`, `doubles`, `dice` | A slow worker, a cordon, kills, pauses (one aimed at a COMMIT), a one-way cut, no majority |
| 28104 | `groups`, `regroup`, `computed`, `orders`, `placement`, `keys`, `claims`, with small groups, computed copies and `-Dstowage.placement.mirrors=2` | Kills, flicker, damage, gentle restarts |
| 28106 | `rights`, `revoked`, `intruder`, `heirs`, `moments`, `names`, `swap`, `reruns`, `resent`, `days` | Each member killed in turn, twice; lost replies, isolation, all coordinators paused, a wrong clock |
| 28108 | `heavy`, `patched`, `pages`, `columns`, `slow`, `churn` | A slow and a paused worker, garbled blocks, a hung disk, a cut, power cuts, a rolling restart |

**There was no time for the other workloads and faults,** among them Iceberg, S3, exports, `splits`, pools, takeovers, drains, backups, full disks, upgrades and TLS. No seed had a short queue.
The check does not read `system.audit`, and no run lasted until a day of it was archived. So these runs do not test [the likely cause of the diverged member](where-the-time-goes.md#a-member-that-had-diverged). Nor does the record show whether a receiver followed a moved output.
One night was overtaken, in seed 28102, but before its first job, which counts as an open outcome. So no real case has met the new excuse for 55000 yet.

## Seeds 41001 to 41010
A model that wrote none of the product's code ran them at d44b0ed2e, after the changes to held rows, stalled requests and mended nights. Each ran once, for 120 seconds, two at a time beside a full build, and all but the first with `--each-fault`.
They had 145 faults and 55,840 requests. 7,652 writes were confirmed, and 14,790 answers were compared. **All ten held.** Together they judged 94 of the 115 promises, some only in part.

| Seed | Workloads, beside `ledger` | Faults, before the last blackout and lost disks | Faults | Requests |
|---|---|---|---|---|
| 41001 | The default, with an upgrade from 04b6a0b5 | The default | 13 | 7,169 |
| 41002 | `sessions`, `resent`, `heavy`, with the default retention | Slow workers, a pause, a cordon, kills, aimed faults, lost replies | 14 | 5,873 |
| 41003 | `keys`, `claims`, `resent` | Power cuts of all nodes and of some, pauses, an aimed fault, a one-way cut | 10 | 6,329 |
| 41004 | `patched`, `reruns`, `dice`, `doubles` | A takeover, which two of three jobs felt; slow workers, pauses, a kill, garbled blocks | 12 | 4,944 |
| 41005 | `rights`, `revoked`, `intruder`, `heirs`, with TLS | Each member killed in turn, pauses, isolation, a cordon, wrong clocks | 14 | 7,552 |
| 41006 | `groups`, `regroup`, `computed`, `orders`, `placement`, `keys`, with small groups and computed copies | Two rolling restarts, a slow worker, a pause, flicker | 22 | 5,913 |
| 41007 | `sessions`, `churn`, `imports`, `past`, `days` | Gentle restarts, cut clients, all coordinators paused, floods, aimed faults | 18 | 3,852 |
| 41008 | `computed`, `patched`, `pages`, `slow`, `columns`, with computed copies | Slow and lossy links, slow workers, a power cut, damage, a hung disk | 12 | 4,453 |
| 41009 | `iceberg`, `s3-folder`, `folder`, `file.parquet`, `exports`, `reruns` | A bad store, a cordon, pauses, kills, cuts | 14 | 4,779 |
| 41010 | `values`, `names`, `types`, `moments`, `reuse`, `claims`, with TLS | A slow worker, no majority, pauses, several workers at once, an empty disk | 16 | 4,976 |

**Seen, and no breach:**
- `planning_ms` reached 13 s while all coordinators were paused, 16 s without a majority, and 40 s for files in a store that was late. It includes such waits.
- With the default retention, all four REPEATABLE READ transactions that ran to their end read equal counts. With a retention of 0, all nine got 40001, four of them at their first query.
- The longest request took 86 s, across two power cuts.

**Not covered:**
- P34, P37, P40, P42, P45, P47, P55 to P57, P59, P82, P89, P93, P97 to P100, P111, P113, P114 and P143. So no run had pools, drains, backups, amnesia, full disks, `splits` or `hostile`. TLS was used, but no stranger called.
- No workload is aimed at [held rows](held-rows.md), roles, `system.audit`, `read_postgres` or `LEDGER`. The check's transactions have too few INSERTs for a row to be held.
- `reruns` demands that a mended night's append is there once, but does not read its value. Only six nights were mended.
- A fault lasts until its round heals, which a cordon does at once. So one slow worker and one pause in seed 41002 lasted a second.

**Changes to the check.** It already had slow workers, pauses, cordons and both kinds of rolling restart.
- Before the runs: the form `isolation` accepts 0A000 only for SERIALIZABLE. That is stricter, makes the same choices, and has a forged record. With `--upgrade-from` a release that refuses REPEATABLE READ, `sessions` now needs `--once-finalized`.
- `falsify.py` caught 37 of the 38 forgeries that fit the record of seed 41002, and **missed `read_only_is_ignored`**. That forgery had edited a late key's refusal, which breaks another promise. It now edits one under READ ONLY, and is caught. The verdict was not changed.
- The printed count of reruns counted stale nights, and was 0 since appends are mended. It now counts the runs that repeated a job. No judgement uses it.

**Seed 41011 held too.** It ran once at 800143a11, since two changes had followed: one to held upserts, which it does not reach, and one to the window of transfers.
It had `ledger`, `resent`, `keys`, `pages` and `doubles` under slow and lossy links, slow workers, pauses and kills: 19 faults, 6,416 requests and 2,744 answers compared.

**Seed 41012 held** at 77dc74a15, after the last fixes to nights. It had `reruns`, `patched`, `ledger` and `swap` under the default faults: 5,535 requests, 4 reruns and 1,626 answers compared.

## Seeds 52001 to 52003
A model that wrote none of the product's code ran them at 8d2475ac8, each once, on an overloaded machine. **All three held.** Together they judged 79 promises, some only in part. Each ended with all nodes killed at once.

| Seed | Workloads | Faults | Requests | Confirmed writes | Answers compared |
|---|---|---|---|---|---|
| 52001 | The default, for 240 s | 28 | 7,872 | 1,618 | 2,563 |
| 52002 | `keys`, `claims`, `past`, `patched`, `groups`, `regroup`, `resent`, for 200 s | 19 | 14,330 | 1,115 | 3,178 |
| 52003 | `ledger`, `days`, `orders`, `dice`, for 130 s, under power cuts, kills and aimed faults | 9 | 5,855 | 625 | 1,677 |

It also wrote a load and a checker of its own for what the check does not send: held INSERTs and upserts, gathered batches, ledgers, REPEATABLE READ, and racing writers of subpartitions and refreshes.
Two runs of 300 s, with 17 kills, 12 pauses and 8 cuts between them, broke nothing. That checker was not tried on forged records. Under 42 pauses and 9 kills, 872 generated queries agreed with PostgreSQL.

**Cases without faults broke six promises:** P7 and P252 by [`sql-volatile-function-misses-rows-of-its-insert`](bugs/sql-volatile-function-misses-rows-of-its-insert.md), P26 and P453 by [`snapshot-reader-is-denied-after-new-grant`](bugs/snapshot-reader-is-denied-after-new-grant.md),
and P30 and P512 by [`plan-share-of-total-in-transformed-join-runs-naive`](bugs/plan-share-of-total-in-transformed-join-runs-naive.md). P40 was not judged: one planning took 14 s, but that includes faults.
