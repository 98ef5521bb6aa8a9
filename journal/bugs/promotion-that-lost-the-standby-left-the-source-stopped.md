# A planned promotion that lost the source's standby left the source stopped

Fixed. Harm to the source.

**Found by.** A tester of the fix for [Tidemark's own commits that waited for a standby](tidemarks-own-commits-waited-for-a-standby.md).

**How it showed.** The source's synchronous standby went away while `promote` was catching up. The command failed, and the source took writes. When the standby returned, the stop took effect, with nothing promoted.
If the standby went just after the stop, the command waited for it without a limit, ignored SIGTERM, and kept the source's clients out.

**Cause.** A commit that waits for a standby outlives its client, and stays invisible. The command dropped its connection, and its undo blocked on that transaction.
The later commits had no time limit, and the signal's hook needed the monitor that they held.

**Fix.** To give the source back, a new session takes over the promotion's lock and ends the old one, outside the monitor. That settles any commit in doubt. Only then does it read the state, and undo.
The guards commit locally, since the next commit waits for the standby to have them too. Once the source is stopped, no commit waits for more than 30 s.

**Cost.** A standby that is silent for 30 s while the source is stopped makes the promotion fail. After `kill -9` the waiting commit remains: the next `promote` names its process, which has to be ended. [That commit is no longer the stop](killed-promotion-stopped-the-source-later.md).

**Test.** `AbsentStandbyTest.oneThatLosesItAtTheStopGivesTheSourceBack`
