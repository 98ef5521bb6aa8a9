# Readers of a head can take all connections of a copy

Open. Stop.

**How it showed.** A pool that gets there while Tidemark restarts leaves the workers without theirs. The site stands still, and the status
blames a large transaction.

**Cause.** Each session on a head keeps one to the copy, as Tidemark's own role.

**What was tried.** Nothing yet. The plan: limit the head's connections to what the smallest copy can spare.

**How to avoid it.** Give the copies more `max_connections` than the head, by at least `apply.connections` and 20.

**Test.** `readers_take_the_connections_of_a_copy` in [it/known-issues](../../it/known-issues), expected to fail.
