# Wrong statistics in the Parquet files of others dropped rows

**Found by.** A model that tested the feeds.

**How it showed.** A condition on a DECIMAL missed rows of files by Polars and by pyarrow 3, and IS NULL missed those of a pandas category. fastparquet writes wrong bounds for categories of integers.

**Cause.** Statistics were trusted by their type, whoever had written them.

**Fix.** `ParquetWriterTrust` lists what each known writer gets right. Any other writer gets no trust.

**Cost.** All row groups are read of files by an unlisted writer, and for a condition on a long decimal or IS NULL, of those by Polars, arrow-rs, Trino and Impala.

**Test.** `ForeignStatisticsTest`.
