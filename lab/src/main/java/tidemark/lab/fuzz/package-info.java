/**
 * {@code tidemark fuzz}: random DDL and writes on a source, and every read of the replica compared
 * with the source at the LSN that was read. It knows Tidemark only by its commands and its SQL.
 *
 * <p>{@link tidemark.lab.fuzz.RandomWorkload} draws steps from a seed, and {@link
 * tidemark.lab.fuzz.StepRunner} runs them, or those of a saved log. Transactions overlap and wait
 * for each other's locks, but only one commits at a time. After each commit {@link
 * tidemark.lab.fuzz.SourceHistory} records what the source shows, which is what the reads of {@link
 * tidemark.lab.fuzz.ReplicaReader} must equal. {@link tidemark.lab.fuzz.InterferenceCheck} looks
 * for harm to the source. {@code docs/internals/fuzzing.md} lists what counts as a finding.
 */
package tidemark.lab.fuzz;
