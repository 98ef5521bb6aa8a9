/**
 * Verifies a replica from outside, with plain SQL and no knowledge of how it is built.
 *
 * <p>A {@link tidemark.lab.checker.LoadedSource} commits transactions and knows the {@link
 * tidemark.lab.checker.ReadOracle}. The {@link tidemark.lab.checker.Checker} takes the rows and the
 * consistent LSN from one snapshot and asks the oracle whether they belong together, which is
 * promises P1 and P2. It also compares each LSN with the highest that any read had returned before
 * this one began, which is P3. An error that tells the reader to retry is a refusal: it costs time,
 * and breaks no promise.
 *
 * <p>The {@link tidemark.lab.checker.LagProbe} measures from the moment at which a transaction was
 * <em>scheduled</em>, so that a source which falls behind cannot hide the wait.
 */
package tidemark.lab.checker;
