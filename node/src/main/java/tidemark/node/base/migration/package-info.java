/**
 * The SQL that takes a database from an older format to this release's.
 *
 * <p>There is one definition of each function, view and trigger: the script that installs it. A
 * {@code Reinstallation} is derived from that script. What cannot be derived, such as a new column,
 * is a file under {@code src/main/resources/migrations} ({@code SqlSteps}). {@code
 * bootstrap.upgrade} decides when they run, and {@code docs/operating/upgrading.md} says how to add
 * one.
 */
package tidemark.node.base.migration;
