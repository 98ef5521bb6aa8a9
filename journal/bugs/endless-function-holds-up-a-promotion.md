# A user's function that never returns holds up a promotion behind the fence

Open. Stop.

**How it showed.** An ordinary role of the source has a policy whose literal runs a domain's check, which sleeps on the replica. The
conversion waits in that step, and neither database takes writes. The progress lines name the step. A function that makes its
transaction read-only and then writes stops the conversion too, with 25006; that was seen in plain SQL only.

**Cause.** All tables open together after the last step, and no step has a time limit.

**What was tried.** [Errors](users-error-stopped-a-promotion-behind-the-fence.md) of such a function no longer stop a promotion. A time
limit was not added, since a step may rightly scan a large table. A fix needs to open each table as soon as its own steps are done.

**How to avoid it.** End the command and its session on the replica, replace the function there, and promote again.

**Test.** `endless_function_holds_up_a_promotion` in `it/known-issues`.
