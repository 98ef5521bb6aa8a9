# Readers of a head could take all connections of a copy

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** A pool that gets there while Tidemark restarts leaves the workers without theirs. The site stands still, and the status
blames a large transaction.

**Cause.** Each session on a head keeps one to the copy, as Tidemark's own role.

**Fix.** The gate sets the head database's `CONNECTION LIMIT` to what the smallest copy can spare beside `apply.connections` and 20 more (`ReaderLimit`).
An operator's lower limit stays. It holds while Tidemark is down.

**Cost.** A head refuses further readers with 53300. PostgreSQL exempts superusers, so [a pool of those could still fill a copy](superusers-on-a-head-take-the-connections-of-a-copy.md). The head's layout has a new column.

**Test.** `OneMachineTest.theHeadsReadersLeaveTheWorkersTheirConnections`
