# Time zones, binary types, JSON and aggregates of several arguments

The options were reasoned, and none was measured. The results are compared with PostgreSQL 15, through JDBC in the text and the binary format.

**The session's zone.** Sending it with every stage would make each kernel depend on hidden state, and a stored expression would change its meaning with the session.
The binder writes the zone into the expression instead, and a plain CAST always means UTC. Only the formatting of results and the parsing of COPY get the zone as such.
An INTERVAL had months and microseconds, so `1 day` was 24 hours. It now also counts its days, but only in zones whose clocks change, which leaves all other plans as they were.

**UUID and BYTEA.** Holding them as their hexadecimal text would have needed almost no code, at twice the bytes in files and in the byte bound. They are raw bytes in the
vectors of TEXT, whose hashing and order fit as they are. REAL is held as the DOUBLE that equals it, and stored in four bytes.

**Aggregates.** Every operator assumes that an aggregate has one argument. Giving it a list would have touched DISTINCT, FILTER, ROLLUP, windows and spilling. A scalar function packs the
arguments into one BYTEA instead. For `string_agg` that includes keys which sort as bytes, so the accumulator sorts at the end and needs no ordered input. A covariance from three variances
or from rounded sums would cancel, so it has exact sums of its own.

**JSON** is TEXT, read with Jackson's streaming parser. A type of its own would let clients decode results by themselves, but would have to pass through every table and message.

**What the comparison found.** The pattern for timestamps took the start of `America/New_York` for AM. The sampler of range bounds cut every string as if it were text, so a table ranged by a BYTEA got
bounds of the wrong kind. The fuzzers do not generate these types yet, so more of that kind may be left.
