/**
 * {@code tidemark demo}: the bank, replicated by a real cluster on this machine, while a checker
 * and an auditor read the replica. Nothing is staged for show: the servers, the processes and the
 * checks are those of the tests and the bench.
 */
package tidemark.lab.demo;
