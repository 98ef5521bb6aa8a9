# Capture cannot start during an open refresh of the signing secret

Open. Stall.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A superuser's job has refreshed every materialized view, and has not committed. A capture that starts meanwhile stands
still until it does. Nothing is lost, and no answer is wrong.

**Cause.** Capture reads the secret at each connection, and a `REFRESH` without `CONCURRENTLY` locks the view exclusively.

**What was tried.** A capture that is running [no longer asks](a-locked-signing-secret-hid-a-schema-change.md). Reading the secret only at the first signed
message would not help with a backlog that has one, and keeping it on the nodes would let their disks forge schema changes. Neither was built.

**How to avoid it.** Leave the schemas whose names begin with `tidemark_` out of such a job, or refresh `CONCURRENTLY`.

**Test.** `capture_starts_during_a_refresh_of_the_secret` in `it/known-issues`.
