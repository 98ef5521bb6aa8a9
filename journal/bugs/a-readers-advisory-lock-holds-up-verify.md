# A reader's advisory lock made `verify` fail

Fixed. Stall.

**Found by.** A tester of the fixes that keep a replica's users from Tidemark's rights.

**How it showed.** Any role that may connect to a copy could take the advisory lock by which `verify` asks that old row versions be kept. `verify` then
waited until its timeout, and failed. The next key prevented compaction. Two others kept a first `run` from starting, and an empty head from being installed.

**Cause.** An advisory lock needs no privilege.

**Fix.** Such a lock counts only by who holds it (`AdvisoryLocks`). `verify` and compaction each take one with a random second key, and look for the other's in `pg_locks`,
among the roles that can reach the storage. `run` and a head's installation heed their lock only if its holder has `CREATE` on the database.

**Cost.** Each copy's `pg_locks` is read once more a second. While a reader has the lock, it does not keep apart two first `run`s, which then fence each other, or two installations of a head, of which one fails and is tried again.

**Test.** `ReadersAdvisoryLocksTest`
