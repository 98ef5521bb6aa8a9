# Superusers on a head could take all connections of a copy

Fixed. Stop.

**Found by.** A tester of the fix for [readers that take a copy's connections](readers-take-the-connections-of-a-copy.md).

**How it showed.** While Tidemark was down, a pool that connects to the head as a superuser filled the copy's server. No connection was left for a worker.

**Cause.** Each session on a head keeps one connection to the copy, as Tidemark's own role, so the copy can reserve none for the workers.
[The head's `CONNECTION LIMIT`](readers-take-the-connections-of-a-copy.md) does not bind superusers.

**Fix.** While a head has more sessions than its limit, its guard lets only the oldest read, and gives the others 53300 before they connect to a copy. They can still log in and run anything else, so no operator is locked out.
Counting all sessions, and not the older ones, would have refused a whole pool for its last connection.

**Cost.** One look at `pg_database` in each call of the guard. A superuser's session beyond the limit is refused, where it used to be served from the workers' share.

**Test.** `ReadersWithoutAGateTest.superusersLeaveACopyRoomForTidemark`
