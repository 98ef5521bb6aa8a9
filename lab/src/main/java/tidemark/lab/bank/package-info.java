/**
 * Tidewater Savings on a real PostgreSQL: transfers that touch {@code accounts}, {@code postings}
 * and {@code holds}, and an oracle to check a replica against.
 *
 * <p>Every column of a transfer follows from the seed and the transfer's number. Only the order of
 * the commits is left to the database, and no snapshot can tell it: a transaction becomes visible a
 * little after its commit record is written, and not in the WAL's order. So the {@link
 * tidemark.lab.bank.CommitStream} reads each transfer's number and commit LSN from a slot of its
 * own, and the {@link tidemark.lab.bank.Ledger} replays them in that order to give the exact rows
 * at any LSN. Neither shares a line with Tidemark's capture.
 */
package tidemark.lab.bank;
