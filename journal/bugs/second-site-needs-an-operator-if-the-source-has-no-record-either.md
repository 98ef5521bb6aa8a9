# A second site needs an operator if the node and the first copy are lost, and the source has no record either

Open. Stop.

**Found by.** A tester of [the fix that keeps the records on the source](second-site-needs-an-operator-once-the-records-are-lost.md).

**How it showed.** The source, on 15, had an event trigger that was enabled `ALWAYS`. The second site was away when capture last started, and then the data directory and the first replica were lost.
The second site was left as it was: "may hold WAL that the source has lost". Nothing had been restored, and no row was lost.

**Cause.** A copy is overwritten only if the records reach back to the last attempt that fed it. The source's duplicate is a comment, which is not written if a user's event trigger cannot be kept from firing. By reading, that is so on 16 too.
It also holds only the last 100 attempts, and none from before a resync. Attempts that read nothing count too, and under load each restart of `run` added 3 to 7.

**What was tried.** Nothing beyond that fix. Without the records, the copy cannot be told from one that has the only trace of a lost commit.

**How to avoid it.** Enable event triggers in the ordinary way. After the stop, give the copy an empty database, or run `resync --all`.

**Cost.** That copy is not fed until an operator acts.

**Test.** `second_site_waits_beside_an_always_trigger` in `it/known-issues/restores.py`, which is expected to fail.
