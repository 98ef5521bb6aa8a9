# With `plain-role`, a dump with `--create` restores nothing

Open. Stop.

**Found by.** Reading [the fix for superusers](a-dump-with-its-database-restores-nothing.md).

**How it showed.** The script makes the database read-only, and connects again. Every later statement fails. The dump itself is whole.

**Cause.** Only a superuser can write the setting that a dump has and a login skips.

**What was tried.** See that entry. An ordinary role may set nothing for other roles.

**How to avoid it.** Restore with `PGOPTIONS='-c default_transaction_read_only=off'`, or into a database that you have created.

**Test.** `plain_roles_dump_with_its_database_restores_nothing` in [it/known-issues](../../it/known-issues), expected to fail.
