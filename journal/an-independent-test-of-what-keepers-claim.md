# An independent test of what keepers claim

Someone who had written none of it tested [the fixes of the keepers' false claims](bugs/keepers-vouched-for-what-they-had-not-seen.md), and the two threads that now take turns at receiving and syncing.
The [trials](experiments/keepers/KeeperTrialsTest.java) ran on real processes with PostgreSQL 18 and real tables, on a few cores of a busy machine, once each. Their files were in memory, so no power was lost.

## Faults under load
Three keepers, beside transfers, prepared transactions, batches and migrations. Each of two runs had 24 faults in turn:

- 20 MB of WAL, and then most keepers' walsenders are ended.
- A keeper is frozen while 30 MB are committed.
- The WAL's segment is switched twice.
- A keeper is killed and started again, every other time with an empty folder.

Then capture and one keeper were killed, and the source after 300 more transfers. **Both promotions claimed every commit, and had all of 41,405 and 49,047 transfers,** with the batches and migrations.

## Three false claims
Keepers doubt the source's sessions if its count of changed settings has moved while they did not watch. The trials looked for a change that leaves the count as it was.
In each, a session logs in while its role has `synchronous_commit = off`, and that is then reset. With one keeper, **`status` said that the source was protected, and the promotion claimed a commit that it lacked.**

| How the count stays | |
|---|---|
| The source crashes while the keeper is down, which clears the count. The setting and its reset bring it back to 2, where it was | The count was compared across two runs of the source |
| The session that made both changes stays in a transaction | Its statistics reach the server only once it is idle outside one, which can take longer than the minute that keepers allow |
| The session logs in on a standby, which is then promoted | A standby does not count what it replays, and zero passed for no change |

The third was at first hidden by the trial: a standby that is copied from a stopped server inherits its statistics.

**The first and the third are fixed.** Their trials were run again, and `status` now names a session. The second [stays open](keepers.md#what-stays-open) for as long as that transaction does.
A reading of the fix found that a switchover of under two seconds would pass for an unbroken watch. That was not tried.

## Smaller things
- A standby's session that copies the slots is among the doubted ones, and has to be ended by hand.
- Once, a promotion just after the only keeper had been killed and started again refused, since that keeper's disk was not vouched for. That is the safe answer. Why it differed from two like runs was not traced.

## The changes to existing tests
| Change | Judgement |
|---|---|
| The simulation forgets an acknowledged commit if the source has lost it, no keeper has it, and capture has warned | It needs a restore beside replaced disks, which the simulation had ruled out. So no former case is excused. In it the promotion still claims every commit, which [is listed](keepers.md#what-stays-open) |
| A keeper that has no slot on record may drop a commit that the source has lost | Likewise: restores used to wait until every keeper had one |
| An exemption is excused only if it began after the last look | Stricter. But the simulated count never lags and is never cleared, which is why it missed the three above |
| `DisasterTest` has more transfers, and two cases of `KeeperTest` run on both layouts again | Stricter |
| `KeeperTest` has more steps in four cases, among them a crash of the source and a standby's session | Nothing that they asserted is gone |
