# An emptied head denied all tables during a full resync

Fixed. Wrong answer.

**Found by.** Known at format 6. The review of the code at that format found it too.

**How it showed.** A head returned with an empty disk while `resync --all` ran or waited. For all that time it gave 42P01, which no client
retries, and not 40001.

**Cause.** Only a gate installs a head, and the gate has no setup to work with during such a resync.

**Fix.** The node that runs the resync looks at every head each second. It installs one that is empty, with a placeholder for each of the
source's tables (`EmptiedHeads`). The gate later replaces those, as it does on a spare head.

**Cost.** One short connection to each head every second, while a full resync lasts.

**Test.** `KnownTablesTest.anEmptiedHeadKnowsItsTablesWhileAllAreCopiedAgain`
