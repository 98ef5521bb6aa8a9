# Security

**Problem.** Anyone who could reach a node could read or delete the queues, and the source wanted a superuser. Turning on
the libraries' TLS looked like enough. Reading their accept paths showed that it is not.

## What the libraries leave open
Each row was confirmed by taking the fix out and seeing a test in `it/.../security` fail.

| Without the fix | Fix |
|---|---|
| A bookie with TLS on serves a client that never asks for TLS | `BookieTlsCheck` admits a connection only after a handshake with a certificate |
| Part of a frame sent before the handshake is completed by the bytes after it, and served | `BookKeeperTls` replaces the frame decoder at the upgrade |
| 45 idle connections to one ZooKeeper election port, under TLS, kept the quorum from forming for the test's whole minute | `GuardedQuorumPeer` does each handshake on its own thread |
| Without TLS, 600 connections that each announce a message of a megabyte crash a ZooKeeper server, on its client port or its quorum port | A `HandshakeLimiter` on each |
| Closing a TLS connection to a frozen database blocks behind the stuck write | `AbortableSockets` |

BookKeeper's v2 wire protocol does work under TLS: the upgrade is spoken in v3, and both sides then fall back.

## Choices
- **When too many handshakes are pending, the oldest is dropped.** A plain cap on connections also limits memory, but lets idle clients lock the cluster's members out.
- **No host names are compared.** Every member may do everything, so it would add little, and BookKeeper compares the name
  from a reverse look-up rather than the configured one. The price is that the certificate authority must serve this cluster alone.
- **One TLS identity for the process,** in a static field. BookKeeper configures its ZooKeeper clients from system properties, so there
  was no way to pass the identity as an argument.
- **Bouncy Castle, not keytool,** which needs several JVM starts for each node and does not write PEM keys.
- **Two functions that run as the superuser, not a permanent event trigger.** The name of Tidemark's objects on the source includes the number of the attempt,
  which fences off an initial sync that has been superseded. Delegating their installation to the functions leaves that, and `destroy`, unchanged.
- **Queue clients use the JDK's TLS, bookies BoringSSL.** BoringSSL decrypts into direct buffers, which would bring back
  the leak that `HeapBuffers` avoids. This was reasoned, not reproduced.

## Cost
Not yet measured well. There is one pair of runs, on four cores that were saturated and shared with other work, from before
the queue clients moved to the JDK's TLS: `bench --cluster full --rate 3000 --size 0.1 --backlog 150000`, without and with
`--set tls.dir=certs`. The databases had no TLS in either.

| | Plain | TLS |
|---|---|---|
| Lag p99, ms | 380 | 945 |
| Drain of 720,000 rows, s (of which to start) | 22.2 (6.4) | 28.4 (14.7) |
| CPU seconds in the drain: BookKeeper and ZooKeeper, capture, apply | 22, 16, 11 | 25, 21, 13 |

So TLS cost the nodes about a fifth more CPU, start-up included. The times say more about the machine, whose load average
rose from 55 to 130 meanwhile. Repeat this on an idle one.
