# A source that a promotion had stopped was not found among several hosts

Fixed. Stop.

**Found by.** A tester of clients.

**How it showed.** The source's URI listed two hosts. A planned promotion was killed after it had made the source read-only. It could not resume, and neither database took writes. After any planned promotion, `destroy` failed and left the slot.

**Cause.** The driver takes a server for a primary only if a new session may write, and the stop makes the database read-only by default.

**Fix.** If no host is writable, `Database.connect` tries all again with that default turned off, which no standby can do. It keeps that session only if the default is the database's own, and so the same on every host.
A server that is read-only by its own configuration is still passed over, since that is a way to fence a primary.

**Cost.** When no host is usable, an attempt to connect takes twice as long to fail.

**Test.** `SeveralHostsTest`
