# `check` accepted one database as two copies, and was silent about queues that are stored once

Fixed. Status.

**Found by.** A tester of the operator's tools.

**How it showed.** With one database under two addresses, as two copies or two sites, `check` said "All is in order". It said the same after the third bookie had been taken out of the file, which makes the default of `queue.copies` 1.

**Cause.** Only addresses were compared, and nothing looked at the replication factor.

**Fix.** `check` asks each database for its OID, its name and its server's start time, and fails if two addresses give the same. It warns if there are several bookies and `queue.copies` is 1. The runbook says to replace a bookie.

**Cost.** Two machines that were cloned with their memory pass for one until either restarts. A start makes neither check, and `status` shows neither.

**Test.** `CheckAndPlanTest.checkSeesRedundancyThatIsNone`
