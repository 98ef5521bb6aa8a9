/**
 * The workload {@code bank} on a real PostgreSQL: transfers that touch {@code accounts}, {@code
 * postings} and {@code holds}, and an oracle to check a replica against. {@link
 * tidemark.lab.driver} commits them.
 */
package tidemark.lab.bank;
