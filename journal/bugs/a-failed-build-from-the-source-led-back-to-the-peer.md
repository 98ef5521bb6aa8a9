# Each failed build from the source led back to a peer whose schema kept changing

Fixed. Stall.

**Found by.** The promise check, once, under overload.

**How it showed.** A spare copy was not built for 7 minutes, until all nodes were restarted. Builds from its peer gave way to schema changes, and those from the source failed. No read was wrong.

**Cause.** After giving way twice, a build [turns to the source](../rebuilding-from-the-source.md#a-peer-whose-schema-keeps-changing). It forgot that as soon as it began there. So the source got one try in each round,
just after two schema changes had been held up on the peer, when the site is furthest behind and the queues are fullest. Why those tries failed was not recorded. One does if capture stands still for 2 s.

**Fix.** The source is tried again and again, until a minute has passed since its first failure. Only then does the peer get its two tries, since the source may be gone.

**Cost.** If the source is lost just then, a spare copy is built up to a minute later. A copy is still not built while both ways keep failing; the status gives the last reason.

**Test.** `CopyBuilderTest.aBuildThatHasTurnedToTheSourceStaysThereForAMinuteOfFailures`
