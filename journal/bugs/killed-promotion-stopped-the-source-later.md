# A promotion that was killed while it waited for a standby stopped the source later

Fixed. Harm to the source.

**Found by.** A developer, while fixing [a promotion that lost the standby](promotion-that-lost-the-standby-left-the-source-stopped.md).

**How it showed.** The source's synchronous standby went away, and `promote` was killed with `kill -9` as it committed the stop. The source looked open. When the standby returned, it turned read-only and shut its clients out.

**Cause.** A commit that waits for a standby outlives its client, and stays invisible until then.

**Fix.** The stop commits locally, and the next commit, which changes nothing, waits for the standby to have it. What the source shows after a kill is how it stays; if that is stopped, `promote` finishes or gives it back, as after any kill.

**Cost.** If the standby goes at that very moment, the clients are disconnected and kept out for 30 s before the promotion fails. The killed command's waiting session still has to be ended before another can start without the standby.

**Test.** `AbsentStandbyTest.oneThatIsKilledWhileItWaitsChangesNothingWhenTheStandbyReturns`
