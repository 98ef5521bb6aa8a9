# A rebuild that computed for long was taken to hang, at every try

Fixed. Stall.

**Found by.** A tester of the fix for [a disk that hangs in a rebuild](copy-whose-disk-hangs-in-a-rebuild-stops-the-site.md).

**How it showed.** By reading, and then with a statement that only computes. PostgreSQL reports no progress for some work, such as emptying the buffers of a GiST build.
If that took longer than `apply.give-up` while the queues were at their cap, the rebuild was ended, and so was each later one.

**Cause.** [`LoadWatch`](copy-whose-disk-hangs-in-a-rebuild-stops-the-site.md) had one fixed limit. It cannot simply spare a statement that shows no wait, since some calls to the file system show none.

**Fix.** For such a statement the limit doubles after each try that met it. One that waits for a disk or a lock keeps the fixed limit.

**Cost.** A statement that never ends and shows no wait holds up the site longer at each try. A new gate begins with the first limit.

**Test.** `LoadWatchTest`.
