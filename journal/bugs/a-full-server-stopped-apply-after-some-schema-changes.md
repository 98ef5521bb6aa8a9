# A server that admitted no one stopped apply after some schema changes

Fixed. Stall.

**Found by.** A tester of the fix for [apply-sessions-grow-with-every-schema-change](apply-sessions-grow-with-every-schema-change.md).

**How it showed.** The replica's role had reached its connection limit. After 20 schema changes the node gave up all its apply connections, and could open none again.

**Cause.** [An apply session moves to a new backend](apply-sessions-grow-with-every-schema-change.md) from time to time, and a refused connection counted as a lost one.

**Fix.** The session keeps its backend, and tries again after as many more changes.

**Cost.** Such a backend goes on growing for as long as the server is full.

**Test.** `LongSessionsTest.aServerThatAdmitsNoOneStopsNothing`
