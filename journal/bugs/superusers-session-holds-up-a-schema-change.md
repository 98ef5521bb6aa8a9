# A reader that Tidemark may not end holds up a schema change, and all tables

Open. Stop.

**How it showed.** It takes a superuser's session, or a replica role without `pg_signal_backend`.

**Cause.** Eviction is refused.

**What was tried.** Nothing yet. The plan: require the role in `check`, and close the table if eviction fails.

**How to avoid it.** End the session whose pid the status gives.

**Test.** `superusers_session_holds_up_a_schema_change` in [it/known-issues](../../it/known-issues), expected to fail.
