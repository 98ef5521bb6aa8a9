# A head that was active again said that a pin did not exist

Fixed. Status.

**Found by.** Seen in passing. The cause was found by reading.

**How it showed.** A session that still held its pin got 42704, whose detail says that a pin ends with its session.

**Cause.** The shards drop the pins of a replaced head. When it serves again, they know nothing of them until the gate has next looked, and only then list them as lost.

**Fix.** An LSN that a session has pinned, and that cannot be read, gives 55000 at once, as it does after that look.

**Cost.** One look at `pg_locks` for each refusal.

**Test.** `CutoffsTest.aPinLastsWithItsSessionAndTheCapEndsWhatKeepsTooMuch` takes the lock of a pin that the copies do not know. The two changes of heads were not staged.
