# Any user of the machine could read the queues of `run`

Fixed. Security.

**Found by.** Known at format 6. The review of the code at that format found it too.

**How it showed.** A client with no secret connected to the bookie's loopback port and read queued rows, although the data
directory has mode 700.

**Cause.** TLS was off by default, and BookKeeper, ZooKeeper and Tidemark's own links have no other check.

**Fix.** Without `[tls]`, `run` makes a certificate authority in its data directory, and all its links require a certificate from
it. The commands find theirs there. The status page stays plain HTTP on loopback.

**Cost.** The processor time of TLS on the links of `run`, and a slower start. A new folder in the data directory, `own-certs`.

**Test.** `PrivatePortsTest`
