# `run` exited if it started before its databases

Fixed. Stop.

**Found by.** Known at format 6.

**How it showed.** With a new data directory and a replica whose server was not up yet, `run` exited with 2, and nothing was
replicated until somebody started it again.

**Cause.** The first check took a server that was down for a mistake in the configuration.

**Fix.** It waits for such a server, and logs why. It makes the data directory only afterwards, so a mistyped address can still be
corrected. What a server refuses, and a lost slot, end it as before.

**Cost.** A wrong host or port no longer ends `run`. `tidemark check` still fails for it.

**Test.** `FreshStartTest.runWaitsForADatabaseThatIsDown`
