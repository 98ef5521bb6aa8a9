# A head did not recover from a crash: "unexpected data beyond EOF"

Refuted. Stop.

**Found by.** The promise check.

**How it showed.** In the promise check, a head on PostgreSQL 18.1 was killed. Every start then failed in crash recovery, in `pg_type`. The other head took over.

**Cause.** A bug of PostgreSQL's. If recovery replays a vacuum's truncation of a file that a later one has made shorter still, it remembers the wrong size.
Later sources correct that in `smgrtruncate`. The head's WAL was not kept, so that this was the cause there is inferred from the message.

**Without Tidemark.** Delete a table's last rows, vacuum it without truncating, and checkpoint. During the next, spread checkpoint, vacuum it and delete a row in its middle.
After that checkpoint, delete most rows from there on, vacuum again, and stop at once. 18.1 then fails with this message, and 15.20 starts.

**How to avoid it.** Run PostgreSQL's latest minor release on every server. Replace a head or copy that does not start with an empty one.
