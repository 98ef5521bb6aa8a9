# Any user of the machine can read the queues of a cluster without TLS

Open. Security.

**How it showed.** A client with no secret connects to a queue node's loopback port, and reads queued rows.

**Cause.** Without `[tls]` a node trusts loopback.

**What was tried.** `run` now makes its own certificates. The nodes of a cluster share no folder or secret from which to do that.

**How to avoid it.** Add `[tls]` to the cluster file, and run `tidemark certs`.

**Test.** `local_user_reads_the_queues_of_a_cluster` in `it/known-issues/commands.py`
