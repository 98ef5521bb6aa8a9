/**
 * Real servers and real processes on this machine, for tests, the demo and the bench.
 *
 * <p>{@link tidemark.lab.rig.Postgres} is a PostgreSQL server from Maven's binaries, and {@link
 * tidemark.lab.rig.LocalCluster} is Tidemark with each node in a process of its own. Both are made
 * of {@link tidemark.lab.rig.ChildProcess} processes, which can be killed, paused, resumed and
 * restarted.
 *
 * <p>A {@link tidemark.lab.rig.Site} is the servers of a replica with shards and copies. A {@link
 * tidemark.lab.rig.CuttableProxy} cuts one off, and its {@link tidemark.lab.rig.Disk} can be erased
 * or restored.
 *
 * <p>Everything lives in a {@link tidemark.lab.rig.Scratch}. Cleaning up is not left to Java code,
 * which does not run after {@code kill -9}: each scratch has a small shell process that waits for
 * its pipe from this program to close, then ends the children and removes the folder. A normal
 * close, an error, a signal and a kill all take that one path, so it is exercised by every test.
 */
package tidemark.lab.rig;
