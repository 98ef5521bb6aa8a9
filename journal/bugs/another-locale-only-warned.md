# A replica with another locale, or with `fsync = off`, got only a warning

Fixed. Wrong answer.

**How it showed.** `WHERE name < 'b'` gave other rows than on the source, and `verify` passed. With `fsync = off`, a power loss could take back published transactions.

**Cause.** `check` warned, and `run` did not look.

**Fix.** [Both are refused](../accepting-differences.md) unless they are accepted: by `check`, at every start of `run`, before an upgrade, and when a copy is filled. The gate
looks at `fsync` when it connects and every two seconds, and publishes nothing while it is off.

**Cost.** A start visits every server, side by side, and waits three seconds for one that is silent.

**Test.** `AcceptTest.aReplicaThatWouldDifferIsRefusedWithTheLineThatAcceptsIt` and `nothingIsPublishedOnAReplicaWhileItsFsyncIsOff`
