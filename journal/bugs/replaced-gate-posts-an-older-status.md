# The LSN in `tidemark.sites` can go back for a second after a change of gate

Open. Status.

**How it showed.** A post of the old gate that the network has held up is taken.

**Cause.** A post names no term.

**What was tried.** Nothing yet. The plan: take a post only if its term is not lower.

**How to avoid it.** Use `tidemark.consistent_lsn()`.

**Test.** `replaced_gate_posts_an_older_status` in [it/known-issues](../../it/known-issues), expected to fail.
