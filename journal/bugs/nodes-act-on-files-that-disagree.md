# Nodes act on configuration files that disagree

Open. Wrong answer.

**How it showed.** By reading: if the nodes' files differ in who is a gate, or in which apply nodes name a site, two heads can answer or a
server can open too early. A head that is not on Linux trusts its wall clock for its lease. The case shows that such a gate leads.

**Cause.** Each node goes by its own file.

**What was tried.** Nothing yet. The plan: keep both lists in ZooKeeper, and let a node act only if its file agrees.

**How to avoid it.** Give every node the same file, and run heads on Linux.

**Test.** `nodes_act_on_files_that_disagree` in [it/known-issues](../../it/known-issues), expected to fail.
