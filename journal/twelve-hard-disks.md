# Twelve machines with hard disks

## The question
With 4 GB of tables for each worker and disks capped at 200 requests and 150 MiB a second, a round took cbe1aa43 451 s, against 130 s without caps.
Do [smaller files](page-encoding.md), [reading ahead](disks.md) and [writing an exchanged row once](bucketed-exchange.md) bring that to 150 s? And with links of 100 Mbit/s as well,
are there three times as many jobs an hour? One machine cannot say, since its workers share one page cache and one disk.
