# An archive of classes for every start

## The problem
A drain began with 4.2 s in which nothing was visible, and `run` took 6.4 to 7.0 s to restart on four cores, with 500 tables. Those cores were full: the start cost 21 s of processor time.

| Of that | C2 | Running, mostly interpreted | C1 | Loading classes | Linking lambdas and handles | Collecting |
|---|--:|--:|--:|--:|--:|--:|
| % | 41 | 29 | 12 | 10 | 5 | 2 |

Much of what the compilers compiled was the code that loads classes and makes lambdas. [Two earlier tries](start-and-drain.md) had left an archive to the operator.

## Options
Restarts of `run` on Java 25, each a single run on four cores of a busy machine, where two equal runs differed by up to a quarter.

| | Until a commit is visible, s | Processor, s | |
|---|--:|--:|---|
| None | 6.4 to 7.0 | 20 to 21 | |
| An AOT cache | 3.6 | 11.5 | Recording slows the node by a fifth, and ending it took 5 s |
| The JVM's list of classes, linked | 3.6, 3.9 | 11.1, 9.7 | The list has its `@cp` lines only after an orderly exit |
| That list as it is while the process runs, linked; not linked | 5.4; 5.4 | 13.2; 13.7 | |
| **The loaded classes and all of the product's, with `@cp` lines of our own** | 5.3, 4.0 | 15.0, 10.1 | Chosen |

The second figure of each pair, and the fourth row, had ten times the thresholds for C2.

So the gain is in the resolved constants, above all the 2,300 lambdas. The JVM lists them only at its exit, which a node that is killed never reaches, and a first stop would come too late for the first restart.
`ConstantPool` therefore lists every constant of every class, and the JVM resolves those that it can. That also covers code that has not run yet, such as a schema change's.

| [The earlier objections](start-and-drain.md#an-archive-that-the-launcher-makes) | Now |
|---|---|
| A missing folder or a full disk fails a command | Another process makes it, and nothing waits for that |
| Zeros inside crash every start | It is synced before it gets its name, and each start verifies its checksums |
| Lines on the standard output | It is made with the node's own options, and that log is off |
| An early exit leaves a poor one for good | The first comes after 10 s, and it grows whenever a node has loaded 150 classes more |
| The first stop is slow; a killed process leaves none | It is made while the node runs |
| The JVM trusts the file as code | The launcher uses only a folder that its own user alone may write to |

**What it costs.** The JVM links all archived classes before `main`, which takes 0.43 s for 0.11. So `--version` is 0.1 s slower. Listing a node's classes stopped it for 29 ms, once.

**An independent test found two faults** before any release. An archive that was damaged later crashed every command; the checksums cost under 0.05 s of processor time.
And a folder that the user's group could write to counted as private. `ClassArchiveTest` now has both.

## The rest of the chain
Stacks sampled every 20 ms showed these. They were timed only together.

| Step | It took, ms | Now |
|---|--:|---|
| Parsing the set-up, with its catalog, a dozen times | 130 at first, then 40 each | Once (`Json.Shared`) |
| Checking the signature of Bouncy Castle's jar, to read a certificate's names | 130 | Java reads them |
| Unpacking RocksDB's and BoringSSL's libraries | 250 | Beside ZooKeeper's start |
| A ZooKeeper session with TLS, only to compare the bookie's cookie | 150 to 300 | It uses the bookie's |
| Indexing the stored catalogs | 400 | Beside the election and the fencing (`CatalogFolder.readAhead`) |

With all of that, a drain of `core` on 32 quiet cores showed its first commit after **2.9 s, where it had been 4.2.** That is one run, at a tenth of the size, and the earlier figure is from another machine of the kind.

Picocli's classes are too old for an archive, and take 0.15 s.

## Details that the manual leaves out

### The archive of classes

Ten seconds after its start, a node has another process archive the classes that it has loaded. Later starts and commands map that archive, which halves a restart on Java 25.
Older releases of Java gain less. It is made again when Java or Tidemark has changed, or many more classes are in use.

| | |
|---|---|
| Where | `~/.cache/tidemark`, or under `XDG_CACHE_HOME`. `TIDEMARK_CACHE` names another folder; if it is empty, there is no archive |
| Cost | About 15 s of a core at the lowest priority, 500 MB of memory meanwhile, and 110 MB of disk. The three newest are kept, and the folder can be removed at any time |
| Not made | With less than 2 GB of memory |
| Not used | If the folder or the one above it belongs to another user, or others may write there; if the archive is damaged (remove the folder to get a new one); if `TIDEMARK_OPTS` names an archive or an AOT cache of your own |
