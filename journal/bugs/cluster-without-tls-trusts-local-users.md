# Any user of the machine could read the queues of a cluster without TLS

Fixed. Security.

**Found by.** Known at format 6.

**How it showed.** A client with no secret connected to a queue node's loopback port, and read queued rows.

**Cause.** Without `[tls]` a node trusted loopback.

**Fix.** Such a node asks the kernel whose socket is at the other end, and serves only its own user and root (`LocalUsers`). That holds at the ports
of links, of the bookie, and of ZooKeeper's clients, quorum and election. A node also opens no link to another user's listener. The log names the
user, and the fix. [ZooKeeper's and BookKeeper's clients did not ask yet](without-tls-another-user-can-pose-as-a-stopped-node.md).

**Cost.** Without TLS, all nodes and commands must run as one user, or the commands as root. Each new connection waits for a reading of
`/proc/net/tcp`, which took 40 ms with 3,000 sockets. `--insecure` turns the check off. A system without `/proc` needs that, or TLS.

**Test.** `StrangersTest.withoutTlsOtherUsersOfTheMachineAreNotServed`, which needs root
