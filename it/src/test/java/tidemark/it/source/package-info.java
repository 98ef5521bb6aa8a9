/**
 * Reading the source's WAL: backlogs, silent rollbacks, and a source that crashes, fails over or is
 * restored.
 */
package tidemark.it.source;
