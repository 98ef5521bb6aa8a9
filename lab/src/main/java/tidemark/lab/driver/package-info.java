/**
 * Puts an open-loop load on a real PostgreSQL, whatever its schema.
 *
 * <p>A workload numbers its transactions, and all that one does follows from the seed and its
 * number. Only the order of the commits is left to the database, and no snapshot can tell it: a
 * transaction becomes visible a little after its commit record is written, and not in the WAL's
 * order. So the {@code CommitStream} reads each transaction's number and commit LSN from a slot of
 * its own, and the workload's model replays them in that order to give the exact rows at any LSN.
 * Neither shares a line with Tidemark's capture.
 */
package tidemark.lab.driver;
