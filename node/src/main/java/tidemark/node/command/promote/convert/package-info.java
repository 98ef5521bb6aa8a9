/**
 * Plans the SQL steps that turn a server's storage into the source's own tables. It runs none.
 *
 * <p>A {@code ConversionPlanner} goes through the source's {@code Definitions}, and adds {@code
 * ConversionSteps} to the {@code ConversionPhase} in which each may run. Those that readers and
 * writers have to wait for take no longer for more rows.
 */
package tidemark.node.command.promote.convert;
