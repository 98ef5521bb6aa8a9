/**
 * Decides which of a copy's tables to vacuum, analyze and compact next.
 *
 * <p>Each command invalidates every plan that uses the table, in every session. Doing that to
 * hundreds of tables at once makes the workers plan instead of write, so the work is spread out.
 */
package tidemark.core.versions.collect;
