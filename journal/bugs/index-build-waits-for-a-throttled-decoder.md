# `CREATE INDEX CONCURRENTLY` on the source waited for a throttled backlog

Fixed. Harm to the source.

**Found by.** The promise check at format 6.

**How it showed.** It waited up to 30 s.

**Cause.** Each extra decoder stayed in its `COPY`, with a snapshot, until capture had taken its stretch.

**Fix.** While there are decoders, a loop on the source ends one that waits for capture while another session waits for it (`decoder-watchdog.sql`).
It needs nothing from capture, so it also acts if that is frozen. The walsender then takes over the stretch.

**Cost.** One more connection to the source during a backlog. Without it, no decoders are used.

**Test.** `BacklogTest.anIndexBuildEndsADecoderThatWaitsForCapture`
