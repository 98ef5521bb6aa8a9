# Without TLS, another user of the machine can pose as a stopped node

Open. Security.

**Found by.** Developers or testers of this round's fixes; which of them was not recorded.

**How it showed.** Another user listened on the port of a ZooKeeper server that was not running, and a node asked it for a session. With the
libraries' protocols, such a process could be given the cluster's state, or frames.

**Cause.** ZooKeeper's and BookKeeper's clients, and ZooKeeper's members, do not ask whom they have reached.

**What was tried.** [Every port, and Tidemark's own links in both directions](cluster-without-tls-trusts-local-users.md), now check the other user.
The libraries' outgoing connections would each need a further patch between connecting and the first byte, and none was made.

**How to avoid it.** Add `[tls]` to the cluster file, and run `tidemark certs`.

**Test.** `another_user_poses_as_a_stopped_node` in [it/known-issues](../../it/known-issues), expected to fail.
