# With a plain role, a rebuild from the source failed for good on a newer table

Open. Stop.

**How it showed.** In the timetable `given-up` of `it/promise-check`, with `--roles plain`, the second site was to be rebuilt from the source. Every
attempt ended with "permission denied for table", so the site refused readers from then on. A single replica that returns empty fares the same.

**Cause.** `tidemark grants` gives the source's role `SELECT` on the tables that exist then. A resync of a later table first calls `grant_reading`
(`TableResyncSource`), but `CopyRebuild.fromSource` does not, and one table's refusal fails the whole rebuild.

**What was tried.** Nothing yet.

**How to avoid it.** Run `tidemark grants` again after tables were created, or when a rebuild fails in this way.

**Test.** `rebuild_with_a_plain_role_fails_on_a_newer_table` in `it/known-issues`.
