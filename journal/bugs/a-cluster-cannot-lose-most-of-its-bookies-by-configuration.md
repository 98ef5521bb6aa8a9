# Capture waits for bookies that were taken out of the configuration

Open. Stop.

**Found by.** A tester of the operator's tools.

**How it showed.** Three nodes were stopped, and one was started with a file that had only itself. Capture stayed at "too few queue nodes answer", and named no remedy.

**Cause.** The open ledgers were written to three bookies, and fencing them takes two.

**What was tried.** Nothing was built. One bookie of three may lack acknowledged frames, so going on with it alone is not safe.

**How to avoid it.** Replace a bookie, and do not remove it. If it has happened, put the nodes back into the file and start them. For a smaller cluster, `destroy` this one and sync again.

**Test.** `three_nodes_become_one` in `it/known-issues/data_directory.py`
