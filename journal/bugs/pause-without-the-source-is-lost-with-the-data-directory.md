# A pause that the source had not noted was lost with the data directory

Fixed. Lost data.

**Found by.** Reading the code of the pause.

**How it showed.** `pause` exited with 0 while the source was down. The data directory was lost before the source was back, and the replica moved on without a `resume`. The state that the operator held was gone.
The same held for a second pause at the very LSN of one that had ended.

**Cause.** Only its [note on the source](../../docs/operating/source.md#notes-on-the-source) carried a pause over to new queues.

**Fix.** A pause that the source cannot note is stored on the copies (`PauseOnCopies`), and `pause` fails if none takes it. New queues take it over, and so does a gate whose data directory is from before it; capture reads nothing until then. `resume` erases it. A record that any copy has passed does not count.

**Cost.** Where the queues can go back, each start of capture asks the copies, for 3 s at most. If a copy misses the `resume` and the data directory is lost before any copy has moved on, the pause comes back and needs another `resume`.

**Test.** `UnnotedPauseTest`.
