# A worker that outlived its leader cost the server one background worker for good

Fixed before any release. Stop.

**Found by.** The long run of `KillTest`, after some forty kills on PostgreSQL 18.1. The short run, and sixty kills on a newer 18 with assertions, had passed.

**How it showed.** A reader's parallel query failed with "parallel worker failed to initialize". The log had "sorry, too many clients already" from the worker, with three clients connected.

**Cause.** A leader and its workers are a lock group. When an idle leader's connection ended, it only told its workers to leave. In 18.1, `ProcKill` of the last member then returns the leader's `PGPROC`, but not its own.
A parallel query's leader always waits for its workers, so PostgreSQL itself hardly gets there. Later minor releases have rewritten that code ("Fix race conditions in ProcKill()'s lock-group freelist handling").
With the default settings, every lost connection of Tidemark's took one of eight places until the next restart.

**Fix.** A leader waits for all its workers before it exits (`dismiss_crew`), as it already did before an abort.

**Test.** `WorkersTest.itUsesTheWorkersThatItCanGetAndLeavesSomeForParallelQueries`
