# After unseen DDL and a `TRUNCATE`, a kill can leave a channel at a barrier for ever

Open. Stop.

**How it showed.** It takes the physical decoder, DDL that fired no trigger, and a kill among that commit's frames.

**Cause.** `pgoutput` describes a table before its `TRUNCATE` and the physical decoder does not, so the channels get different barriers.

**What was tried.** Nothing yet. The plan: leave a `TRUNCATE` to the walsender.

**How to avoid it.** Keep the default decoder. `resync --all` recovers.

**Test.** `truncate_without_its_relation_message` in [it/known-issues](../../it/known-issues), expected to fail.
