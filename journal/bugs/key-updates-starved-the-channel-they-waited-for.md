# Key updates in a large transaction starved the channel that they waited for

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** A large transaction changed 1,000 keys and kept a TOASTed value. With many more channels than connections, all tables stood still for good.

**Cause.** `LargePartPriority` kept choosing the channels that polled for a moved row, so the one that had the row never got a connection.

**Fix.** A channel whose last turn ended in waiting has no priority.

**Cost.** None.

**Test.** `SchedulerTest`
