# A long report slowed every barrier

Fixed. Stall.

**Found by.** A rewrite of 90 partitions beside a report on another table. No test asserts speed; [the script](../experiments/resync-speed/rewrite.sh) shows it.

**How it showed.** All tables were 260 s behind.

**Cause.** Each look at a barrier counted the channels by a scan, which read all the row versions that the report's snapshot kept.

**Fix.** The count [reads only each channel's newest version](../resync-speed.md).
