# Without TLS, another user of the machine could pose as a stopped node

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** Another user listened on the port of a ZooKeeper server that was not running, and a node asked it for a session. With the
libraries' protocols, such a process could be given the cluster's state, or frames.

**Cause.** ZooKeeper's and BookKeeper's clients, and ZooKeeper's members, do not ask whom they have reached.

**Fix.** [As Tidemark's own links did](cluster-without-tls-trusts-local-users.md), all four kinds of connection ask the kernel whose listener they have reached, between connecting and the first byte (`ListenerCheck`):
a ZooKeeper client's, a voter's, a follower's and a BookKeeper client's. A running member's quorum port is free until it leads, so that one needed no stopped node.
A check before connecting would have needed no patch, but ZooKeeper's client sleeps for up to a second between choosing a server and connecting to it.

**Cost.** Without TLS, each of those connections reads the kernel's list of listeners. Two classes lie in ZooKeeper's own packages. Servers under `[existing]` are not checked, since they may be any user's.

**Test.** `ImpostorTest`, which needs root
