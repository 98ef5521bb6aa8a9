# After a power loss, a sync or rebuild waited for two hours

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** A machine lost power while Tidemark waited for its answer, and booted again. The initial sync or a rebuild hung, a reset replica stayed closed, or a head went on ending its readers.

**Cause.** Keepalives were on, but with the kernel's times. Nothing else makes a machine say that it has forgotten a connection.

**Fix.** Every connection to a database, and a head's to its shards, sends a keepalive after 5 s of silence.

**Cost.** A connection is given up if a partition outlasts 30 s. The servers already did so after 25 s. The heads' foreign servers have three more options. Their short `tcp_user_timeout` overrides the count, so a head gives up an idle connection to a shard 5 s after one unanswered keepalive.

**Test.** `SessionsTest.aMachineThatHasForgottenAConnectionIsAskedWithinSeconds`. The power losses themselves were rerun in network namespaces.
