# A message too large for the heap is never read whole

## The problem
Any role may call `pg_logical_emit_message`, with up to 1 GB in the content or the prefix. The JDBC driver allocates each message whole before its
caller sees a byte, so one of 600 MB ended capture at every start. A large row did the same, in the stream and in a copy.

| Option | Verdict |
|---|---|
| `messages 'false'` | Tidemark's own notices are messages, and `pgoutput` cannot filter by prefix |
| Catch `OutOfMemoryError` | The connection is then in the middle of a message, and other threads may fail first |
| Filter in the socket | Under TLS the socket sees only ciphertext |
| A protocol client of our own | All of authentication and TLS again, for one loop |
| **Read `CopyData` from the driver's decrypted stream** | Chosen (`CopyDataReader`). It rests on one private field of the driver, so every replication test fails if an upgrade moves it |

`BoundedMessageReader` reads the first 256 bytes of a large message and decides. Anyone can imitate the prefix of a notice, so a large one is hashed while it
passes, and kept only if the signature holds. Dropping it by size alone would have let a large schema change go missing. While it reads, capture answers
the walsender once a second; before, a change had to cross the network within `wal_sender_timeout`.

The SQL decoders needed no change: the source already sends them null for anything above 2 MB, and the walsender takes that stretch over.

A row above 45% of the heap closes its table, and so does one whose values below the fragment size add up to more than a 32nd of it, since those are copied
several times. The copy that follows is refused likewise until the row is gone.

With the usual heap of 512 MB, on loopback and three busy cores, the replica was past a message of 600 MB after 9.0 s, and past a prefix of 1 GB after 10.2 s (one run each).

## What is left
The limits follow the heap, so that a larger heap is a fix. If capture is replaced by one with another heap just while such a transaction is partly queued, the two
may judge the row differently. That was not tested; the docs ask for equal heaps.

## Found on the way
The test's large notice is an enum of 5,000 labels. Every later barrier then took seconds, because the labels were compared in quadratic time.
