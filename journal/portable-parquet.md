# The Parquet that leaves the cluster

## The problem
Exports and Iceberg data files came from the writer of our own tables, with pages of version 2, delta encodings and LZ4. At their default settings, Spark with Iceberg 1.9.2 failed on
integers and text, and with 1.10.1 on text: "Cannot support vectorized reads". One INSERT would have broken a shared table for its other readers. Our tests knew only Iceberg 1.12.

## Options
| Option | Outcome (reasoned) |
|---|---|
| A switch in the stored writer | Its pages, index and codec are built for our reader, and are about to leave Parquet. Each would need a second case. |
| parquet-java's writer | It takes a value at a time, and brings Hadoop's classes. |
| **A small writer of its own, on the same encoders** | The two formats can change apart. |

Plain integers need a real compressor, so pages use zstd at level 1, which is Iceberg's default codec. Sizes and speeds were not compared.

## Row groups
A scan of our exports made requests of 182 kB, since a row group had 131,072 rows. A group now ends at a 128th of the heap, from 8 to 64 MB, because a task may hold two and small workers
must still be able to write. Required columns are still written as optional, which Iceberg's readers accept.

`IcebergWithOldSparkTest` runs Spark 3.5.6 with Iceberg 1.9.2. It runs on Java 25 once Hadoop's jars are raised to 3.5.
