# Any role on the source can hold up capture

Open. Stall.

**How it showed.** No table moved, while other writers on the source went on, in two ways:
- The source names a synchronous standby that is down, and commits with `synchronous_commit = local`. One role turned that on for a commit of its own.
- A role kept a read of [the note](../../docs/source.md#notes-on-the-source) `read_limit` open, and ran `CREATE RULE` on it in a second session.

**Cause.** Capture [holds a commit until it is visible](ddl-without-a-trigger-shows-half-a-transaction.md), and one that waits for a standby is not.
`CREATE RULE` asks for its lock before it checks the owner, and capture's `setval` queues behind it. The notes [have to be readable](notes-made-an-owners-dump-fail.md).

**What was tried.** Nothing was built. Both are the price of the fixes above.

**How to avoid it.** Take a standby that is down out of `synchronous_standby_names`. Otherwise cancel the statement: it has the wait event `SyncRep`,
or a lock that is not granted in `pg_locks`.

**Test.** `ordinary_role_waits_for_a_standby_that_is_down` and `ordinary_role_queues_a_lock_on_a_note` in `it/known-issues/waits.py`.
