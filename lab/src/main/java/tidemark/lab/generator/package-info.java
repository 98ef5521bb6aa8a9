/**
 * A synthetic source, for rates that no database at hand can commit.
 *
 * <p>The log is never stored: it is a pure function of the workload. The {@code Schedule} says when
 * each step comes and where it ends in the log, {@code TransactionRows} and {@code BatchRows} say
 * which rows it changes, and {@code RowValues} turns a key and a <em>stamp</em> (which write this
 * is) into column values. None of them looks at the data, because deletes take the oldest inserted
 * key, so that two counters tell which keys exist. A {@code LogCursor} is therefore a few numbers,
 * a stalled consumer costs nothing, and the only things on disk are one such checkpoint, the
 * released LSN and the {@code Timeline} of when the load was switched on and off.
 *
 * <p>{@link tidemark.lab.generator.GeneratorServer} speaks {@code
 * docs/internals/generator-protocol.md}. {@link tidemark.lab.generator.GeneratorSource} is the
 * lab's end: it computes the same log for itself, so lag and the right answers are known also while
 * the generator's process is paused or dead. The data at an LSN comes from playing the log into a
 * {@code DataModel}.
 */
package tidemark.lab.generator;
