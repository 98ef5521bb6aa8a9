# DDL that a failover of the source had lost reached the replica

Fixed. Wrong answer.

**Found by.** An independent test of clients under faults, with the prepared failover of `docs/operating/source.md`.

**How it showed.** The primary lost its standby, committed a `GRANT` and a new view, and died. The stream rightly held that commit back. When the new primary's WAL passed its LSN, the replica made the grant and the view all the same.

**Cause.** A reading of the catalogs shows whatever is committed, and was stored at once under the primary's insert LSN. Its snapshot also named transaction ids that the new primary would give again.

**Fix.** A reading is held until the queues have all WAL before it, from the same run (`HeldReadings`).
Deleting readings at a change of timeline was rejected: a copy that capture cannot reach would keep them, and a crash that loses an asynchronous commit changes no timeline.

**Cost.** A reading is stored about 125 ms later. An idle source with unflushed WAL gets an empty commit, which flushes it. A promotion no longer has readings from beyond the queues.

**Not covered.** The one reading that an initial sync or a rebuild stores itself.

**Test.** `LostHistoryTest.ddlThatAFailoverLosesIsNeverFollowed`, `HeldReadingsTest`
