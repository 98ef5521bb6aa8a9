# Behind a pooler, an idle reader held up a schema change, and all tables

Fixed. Stop.

**Found by.** A tester of clients.

**How it showed.** Tidemark reached the replica through PgBouncer in session mode. A reader that was idle in a transaction was not ended after `apply.evict-after`, and the status did not name it.

**Cause.** A session took its process id from the start-up message, which a pooler makes up. So Tidemark looked for the blockers of a backend that did not exist.

**Fix.** `Database.open` asks the server.

**Cost.** One more round trip for each new session.

**Test.** `PoolerTest`
