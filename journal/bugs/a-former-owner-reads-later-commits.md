# After REASSIGN OWNED, the former owner reads later commits for some seconds

Open. Security.

**Found by.** An independent check of the limits that the project's notes admit.

**How it showed.** The former owner read hidden rows of later commits for up to 4.3 s. A role that gets a renamed owner's name has as long.

**Cause.** Neither fires an event trigger. Owners are part of the definitions, so they arrive with the next reading, and rows do not wait for that. A copy that capture cannot reach gets no reading.

**What was tried.** Nothing was built. [The way of the roles](../roles-before-commits.md#not-done) does not fit, since it takes effect early. These were designed too:
- Each role's oldest object, among the roles. That is cheap, and shows that a role has lost all, but not whether those were dropped. A paused site would refuse the owner of a table that was dropped by mistake.
- Closing the tables, as for other DDL without a trigger. `REASSIGN OWNED` would then resync a whole database, and views and routines would not be covered.
- Publishing nothing between the look that finds another owner and the next reading. A source that is lost then would keep commits from readers for good.

What is left to try: the physical decoder follows `pg_class`, and could put a change of owners into the stream at its commit, for `DefinitionReplay` to rewrite owners and grants by. That needs a new kind of barrier, and leaves logical decoding as it is.

**How to avoid it.** Use `ALTER TABLE ... OWNER TO`, which arrives with its commit.

**Test.** `former_owner_reads_later_rows` in [it/known-issues](../../it/known-issues), expected to fail.
