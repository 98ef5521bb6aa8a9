# Behind a slow link, a site never got through a backlog

Fixed. Stop.

**Found by.** A tester of the core.

**How it showed.** An apply node had 25 Mbit/s from the bookies, and a backlog of 160 MB. It applied 21 MB, and nothing more while the bookies sent another 315 MB.
The status said `no queue node returns entry ...` with three timeouts. No read was wrong.

**Cause.** `LedgerRead` asked the second bookie after 50 ms and the third after 150 ms, so a busy link carried every answer three times. Dozens of reads were under way
at once, and nothing made them fewer. An answer that took over 5 s was thrown away but still crossed the link, and the repeat timed out behind it.

**Fix.** A node's reads share a `ReadWindow`. It has no limit until a read takes over 2 s. Each such read gives up its place, and each answer within 1 s adds one.
The next bookie is asked only after twice what the last answers took, and after 50 ms at the earliest as before.

**Cost.** None while answers take under 25 ms. Just after slower ones, a frozen bookie holds up a read for longer, up to the timeout of 5 s.
After a cut, the window takes a few round trips to open. One read of 512 kB must still arrive within 5 s, so a link needs 2 Mbit/s or so.

**Test.** `LedgerReadTest`
