# A silent former primary delayed every connection

Fixed. Stall.

**Found by.** A fault test of ordinary failures under load.

**How it showed.** A failover of the source cost 43 s of lag, and each later takeover of capture 10 s more.

**Cause.** Open connections waited for their timeouts, and each new one tried the hosts in the URI's order.

**Fix.** [All hosts are watched](../following-the-primary.md).

**Test.** `SourceFailoverTest.aSilentPrimary…`, `PrimaryChoiceTest`.
