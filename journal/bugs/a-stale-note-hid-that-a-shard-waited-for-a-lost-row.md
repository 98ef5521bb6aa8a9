# A note that a channel had been slow hid that its shard waited for a lost row

Fixed. Stall.

**Found by.** A tester of the core.

**How it showed.** One shard returned empty, while the other waited for a moved row of it and had stumbled for a second. Only the first was rebuilt. The site refused for 70 s, and then closed a table that nobody had altered.

**Cause.** The gate takes a copy for waiting if all its problems say so. "Slow to apply" was cleared only by a commit, and a channel at a barrier commits nothing.

**Fix.** A channel that finishes its turn and waits for others drops that note. A lock or a failure is still reported.

**Cost.** None.

**Test.** `AssignedChannelTest.aChannelThatWaitsForOthersForgetsThatItWasSlowButNotThatItFailed`
