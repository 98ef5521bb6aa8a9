/**
 * What a load looks like: how fast, on which tables and keys, with which batches and readers.
 *
 * <p>A {@link tidemark.lab.workload.Workload} is plain data, read from a TOML file that {@code
 * docs/internals/workloads.md} describes. Rates within it are multiples of one base rate, so that a
 * single number scales it from a test on two cores to a benchmark.
 */
package tidemark.lab.workload;
