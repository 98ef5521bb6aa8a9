# A command that root ran shut out the cluster's own user

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** By reading. `promote` and `resync --all` run the machine's stopped nodes inside the command. Under root and without TLS, such a
node refused the running nodes of the cluster's own user, and the command opened no link to them.

**Cause.** A process [trusted only its own user and root](cluster-without-tls-trusts-local-users.md).

**Fix.** Such a node also trusts the owner of its data directory.

**Cost.** None.

**Test.** `LocalUsersTest`, which needs root
