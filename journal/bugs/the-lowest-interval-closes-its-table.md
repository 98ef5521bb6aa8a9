# A value that PostgreSQL cannot read in, such as the lowest `interval`, closes its table

Open. Stop.

**Found by.** An independent test of the decoders, on PostgreSQL 16.

**How it showed.** A row had `'-9223372036854775808 us'`. The replica rejected it, and the resync's row too, so the site waited.
A test of the core found the same with a `circle` of negative radius, and an infinite `interval` from 18 to 16. [The manual](../../docs/reference/data.md#values) lists all that are known.

**Cause.** Every value travels as its output text, and PostgreSQL cannot read the `-2562047788:00:54.775808` that it prints.

**What was tried.** Nothing was built. The workers could write it as `-9223372036854775808 us`. But a head, a rebuild from a peer, an export and a promotion of shards read it as text again,
so that alone would move the failure into a promotion, when the value can no longer be changed. No text at all gives such a circle, and 16 has no infinite `interval`.
The status [now names the remedy](a-rejected-value-named-a-remedy-on-the-replica.md). That the site waits is what `on-closed-table` decides: going on would leave a table that was whole out of a promotion unasked.

**How to avoid it.** Change that value on the source.

**Test.** `lowest_interval_closes_its_table` in [it/known-issues](../../it/known-issues), expected to fail.
