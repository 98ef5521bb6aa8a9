# A node that had been frozen or cut off blamed a sound copy

Fixed. Status.

**Found by.** Reading the logs of the variant `node-frozen`.

**How it showed.** For a few seconds after its return, the node logged that a copy "may hold WAL that the source has lost", and advised `resync --all`. Nothing was wrong with the copy.

**Cause.** Apply judges a copy by the last admissions that it has read from ZooKeeper. The node had missed those of the capture that took over meanwhile.

**Fix.** Before it tells of such a refusal, it asks ZooKeeper's quorum whether its record is the latest.

**Test.** None, since the node has to win a race against its own ZooKeeper client. `frozen` in [`links.py`](../experiments/failover/links.py) logged no such error afterwards.
