# The lag fell to zero while the replica stood still

Open. Status.

**How it showed.** In the timetable `operations` of `it/promise-check`, capture had stood still for 6 s, and the status said so. Then it said
`following`, "0 ms behind", at the same LSN, and `/readyz?lag=2s` gave 200 for almost 3 s. The lag was understated by 7 s from then on.

**Cause.** If the source's flushed WAL ends on a page's boundary, `PostgresWalPositionProbe.sendable` takes 1 MB off it, since the last record
may be torn. While the replica lacks less than that, `UpstreamState.end` takes such a reading for proof that the source has nothing more, and
`LagEstimator.reached` starts the lag anew, although earlier readings that are not yet reached say otherwise.

**What was tried.** Nothing yet.

**How to avoid it.** Alert on `tidemark_lag_bytes` too, or on a consistent LSN that does not move.

**Test.** `lag_falls_to_zero_while_the_replica_stands_still` in `it/known-issues`.
