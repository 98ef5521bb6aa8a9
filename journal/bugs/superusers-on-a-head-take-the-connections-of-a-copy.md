# Superusers on a head can take all connections of a copy

Open. Stop.

**Found by.** A tester of the fix for [readers that take a copy's connections](readers-take-the-connections-of-a-copy.md).

**How it showed.** While Tidemark was down, a pool that connects to the head as a superuser filled the copy's server. No connection was left for a worker.

**Cause.** Each session on a head keeps one connection to the copy, as Tidemark's own role, so the copy can reserve none for the workers.
[The head's `CONNECTION LIMIT`](readers-take-the-connections-of-a-copy.md) does not bind superusers.

**What was tried.** Nothing was built. To end such sessions on the copy takes a connection there, and to end them on the head would lock out the operator.
A role of its own for the heads' connections could have a limit, but has to be created, given a password and let in on every copy.

**How to avoid it.** Do not let applications read as a superuser. Or give the head a lower `max_connections` than its copies, by `apply.connections` and 20 more.
Tidemark goes on by itself once the sessions have ended.

**Test.** `superusers_on_a_head_take_the_connections_of_a_copy` in [it/known-issues](../../it/known-issues), expected to fail.
