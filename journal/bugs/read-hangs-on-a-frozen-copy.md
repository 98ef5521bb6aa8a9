# A read through a head hangs if its copy freezes

Open. Stall.

**Found by.** Known before this round, as a limit in the documents.

**How it showed.** A copy's processes were stopped while a transaction on the head was reading from it. New sessions were soon answered from the other copy.
That one got neither rows nor an error until the copy woke, or the client gave up. No answer was wrong.

**Cause.** The gate terminates such a session, but `postgres_fdw` then cancels its statement on the copy. That takes a new connection, which the frozen machine's kernel accepts and nobody answers, and it cannot be interrupted.
A driver returns only when the head closes the connection.

**What was tried.** [Four ways](../failover-times.md#copies): a shorter `tcp_user_timeout` does nothing while the kernel acknowledges packets, and `pg_cancel_backend` and `parallel_abort` block in the same request.
A relay between head and copies could reset the connections, but was not built. Such a read [no longer stops the site](read-on-a-frozen-copy-stops-the-site.md).

**Cost.** None; nothing was changed.

**How to avoid it.** Give the client a timeout of its own, such as JDBC's `socketTimeout`, and try again on a new connection. Stopping the frozen machine ends the read too.

**Test.** `read_hangs_on_a_frozen_copy` in [it/known-issues](../../it/known-issues), expected to fail.
