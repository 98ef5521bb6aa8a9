# A spare copy that froze during its rebuild stopped the site

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** The healthy copy stops at the queues' cap for as long as the freeze lasts.

**Cause.** The rebuild's sessions have no timeout, the frozen machine's kernel answers keepalives, and a copy that is being built is never
given up.

**Fix.** `ServerWatch` pings every server of a rebuild, target and peer, on a connection of its own. One that is silent for `apply.give-up`, and at least
10 s, fails the rebuild. The copy is then away, and is given up like any other. The rebuild's statements still have no timeout.

**Cost.** One more connection to each of those servers.

**Test.** `OneMachineTest.aCopyThatFreezesInItsRebuildIsGivenUp`
