# A site that waits for closed tables opened below what its readers had seen

Fixed. Wrong answer.

**Found by.** Known at format 6. The review of the code at that format found it too.

**How it showed.** A spare head, a spare copy or an old disk had closed a table that the serving one had not, and opened just
before that closing. The same happened to an old disk if the site was set to wait while a table was closed.

**Cause.** The recovery target was lowered to the last LSN that the site could publish *now*. That depends on what this server has
closed by itself, and on the present setting. Neither says what was published.

**Fix.** A server opens only when the LSN that it shows has reached the target. The target is lowered only by the source's own
closings, and never below the LSN from which the site is known to have waited (`SiteState.unwaited`). That LSN is in ZooKeeper
(`UnwaitedRecord`), where a gate that does not wait removes it before it publishes anything, and on each current copy, for a head
that reopens without a gate. Storing the LSN at which a site is held would not do: a table may close while the nodes are down, and
the site would then never open during that wait.

**Cost.** A site stays closed until its wait ends if no gate has seen it serve, and it either waits for a table that the replica
itself has closed or has lost its data directories during the wait. The same goes for the first case at a site with one head and
apply nodes of its own. There is a new znode, and a new column in `tidemark.consistent`.

**Test.** `RecoveryTargetTest.aTableThatTheServerHasClosedByItselfDoesNotLowerTheTarget` and its two neighbours,
`HeadReopeningTest.aHeadThatWaits...`, `NewQueuesTest.aServerWithAnOldDiskStaysClosedThoughItsSiteIsNowSetToWait`, and
`SabotageTest` with `SETTING_PROVES_THE_WAIT`. `ClosedTablesTest` shows that a waiting site still opens after a restart of
everything.
