# Tidemark's own commits waited for a synchronous standby

Fixed. Harm to the source.

**Found by.** A tester of the fix for [a commit that waited for a standby](commit-that-waited-for-a-standby-held-up-capture.md).

**How it showed.** The source's synchronous standby was down, and its users committed with `local`. A resync kept `ACCESS EXCLUSIVE` on a user's table until the standby was back.
Capture held all tables behind the resync's message, and each retry left one more backend waiting. A first start waited too.

**Cause.** Every session began with `synchronous_commit = on`, and only some of those on the source changed that.

**Fix.** Every session on the source begins with `local` (`Database.source`). Nothing there can rest on `on`, which means no more than `local` with an asynchronous standby:
a failover that loses a commit which capture has read is a fork, and one that capture has not read is made again.

The exception is the stop of a planned promotion (`OldSource`). If a failover lost it, two databases would take writes. With the standby down, `promote` waits at its first commit, before it has changed or locked anything. For a standby that goes later, see [the next bug](promotion-that-lost-the-standby-left-the-source-stopped.md).

**Cost.** A failover right after `destroy`, `resync TABLE` or a promotion that gave the source back can undo that, with a synchronous standby too. Repeat the command.

**Test.** `AbsentStandbyTest`
