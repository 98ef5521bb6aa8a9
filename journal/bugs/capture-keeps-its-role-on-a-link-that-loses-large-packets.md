# Capture kept its role if its link to the bookies lost only large packets

Fixed. Stop.

**Found by.** An independent test of the latest fixes.

**How it showed.** Packets above 1,000 bytes were dropped. After 75 s the site still stood still, beside a healthy spare.

**Cause.** [Nodes are compared](a-role-stayed-on-a-node-that-lacked-one-link.md) only by whether the bookies accept a connection. With `[existing]` servers, not even by that.

**Fix.** Each connection now carries 8 kB, and counts only if the other kernel acknowledges them within a second. Of `[existing]` bookies, up to five that take frames are asked.
A real request was rejected: on the node's own connection it waits behind capture's writes, so a busy leader would look worse than its idle spare. On a new one it needs TLS, or a reading of the kernel's list of sockets.

**Cost.** 8 kB to each bookie three times a second, while a site is late.

**Test.** `TimedServersTest.aBookieThatAcceptsAConnectionButNoRequestIsNotReached`. None runs it against `[existing]` bookies.
