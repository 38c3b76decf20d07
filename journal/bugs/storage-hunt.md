# What a new hunt in storage tried and found

**Relays.** 2 GB in 2,000 partitions were repartitioned, sorted and updated on three workers of 600 MB.
