# A spare copy that freezes during its rebuild stops the site

Open. Stop.

**How it showed.** The healthy copy stops at the queues' cap for as long as the freeze lasts.

**Cause.** The rebuild's sessions have no timeout, the frozen machine's kernel answers keepalives, and a copy that is being built is never
given up.

**What was tried.** Nothing yet. The plan: ping the target and its peer from a second session, with `apply.give-up` as the limit.

**How to avoid it.** Stop the frozen machine.

**Test.** `copy_that_freezes_during_its_rebuild_stops_the_site` in [it/known-issues](../../it/known-issues), expected to fail.
