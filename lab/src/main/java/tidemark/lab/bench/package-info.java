/**
 * {@code tidemark bench}: lag, drain rate and cost, for Tidemark and for its peers.
 *
 * <p>A {@link tidemark.lab.bench.Trial} puts one {@link tidemark.lab.bench.Replicator} through the
 * phases. Each gets fresh servers and the same seed, and they run in turn, so they do the same work
 * and never compete for the machine. A new peer is one more replicator and one more result.
 *
 * <p>Later versions are measured against earlier ones with this command. Options and the fields of
 * {@link tidemark.lab.bench.BenchReport} may be added, but none may change its meaning or default.
 */
package tidemark.lab.bench;
