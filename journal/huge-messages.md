# A message too large for the heap is never read whole

## The problem
Any role may call `pg_logical_emit_message`, with up to 1 GB in the content or the prefix. The JDBC driver allocates each message whole before its
caller sees a byte, so one of 600 MB crashed capture at every start. A large row did the same, both in the replication stream and in a sync.

| Option | Verdict |
|---|---|
| `messages 'false'` | Tidemark reports schema changes in logical messages, and `pgoutput` cannot filter by prefix |
| Catch `OutOfMemoryError` | The connection is then in the middle of a message, and other threads may fail first |
| Filter in the socket | Under TLS the socket sees only ciphertext |
| A protocol client of our own | All of authentication and TLS again, for one loop |
| **Read `CopyData` from the driver's decrypted stream** | Chosen (`CopyDataReader`). It rests on one private field of the driver, so every replication test fails if an upgrade moves it |

`BoundedMessageReader` reads the first 256 bytes of a large message and decides what to do with it. Anyone can imitate the prefix of Tidemark's messages, so a large one is hashed as it
arrives, and kept only if its signature is valid. Dropping it by size alone would have lost a large schema change. While it reads, capture sends a status update to
the walsender once a second; before, a change had to cross the network within `wal_sender_timeout`.

The [SQL sessions that decode a backlog](catching-up.md) needed no change: the source already sends them null for anything above 2 MB, and the walsender then takes over that range of WAL.

A row larger than 45% of the heap closes its table. So does a row whose values below the fragment size add up to more than a 32nd of the heap, since those are copied in memory
several times. The resync that follows is refused in the same way until the row is gone.

With the usual heap of 512 MB, on loopback and three busy cores, the replica was past a message of 600 MB after 9.0 s, and past a prefix of 1 GB after 10.2 s (one run each).

The limits follow the heap, so that a larger heap is a fix. [Each row is judged by the heap of its time](bugs/captures-with-different-heaps-judge-a-row-differently.md).

## Found on the way
The test's large message describes an enum of 5,000 labels. Every later barrier then took seconds, because the labels were compared in quadratic time.
