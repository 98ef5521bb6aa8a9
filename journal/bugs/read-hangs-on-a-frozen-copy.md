# A read through a head hangs if its copy freezes

Open. Stall.

**Found by.** Known at format 6, as a limit in the documents.

**How it showed.** A copy's processes were stopped while a transaction on the head was reading from it. New sessions were soon answered from the other copy.
That one got neither rows nor an error until the copy woke, or the client gave up. No answer was wrong.

That is with a head on PostgreSQL 15. Since 17, `postgres_fdw` gives its cancel request up after 30 s: on 18 the same read ended with an error after 30.3 s.
A machine that stops as a whole answers no packet, and ends the read in 0.5 s.

**Cause.** The gate terminates such a session, but `postgres_fdw` then cancels its statement on the copy. That takes a new connection, which the frozen machine's kernel accepts and nobody answers, and it cannot be interrupted.
A driver returns only when the head closes the connection.

**What was tried.** [Four ways](../failover-times.md#copies): a shorter `tcp_user_timeout` does nothing while the kernel acknowledges packets, and `pg_cancel_backend` and `parallel_abort` block in the same request.
Three more were thought through, and not built:

| Option | Against |
|---|---|
| A relay between head and copies, which resets the connections | Every read then needs a node, and hangs in the same way if that one freezes. The copies' `pg_hba.conf` would see the relay's address |
| Killing the head's backend | It needs a shell there, and the server then restarts with all its sessions |
| Filling the frozen server's listen queue first, so that the cancel request cannot connect | It takes hundreds of connections to a server that may only be overloaded, and does nothing behind a proxy |

Such a read [no longer stops the site](read-on-a-frozen-copy-stops-the-site.md).

**Cost.** None; nothing was changed.

**How to avoid it.** Run the heads on PostgreSQL 17 or later, or give the client a timeout of its own, such as JDBC's `socketTimeout`, and try again on a new connection. Stopping the frozen machine ends the read too.

**Test.** `read_hangs_on_a_frozen_copy` in [it/known-issues](../../it/known-issues), expected to fail.
