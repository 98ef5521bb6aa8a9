/**
 * Plans the SQL steps that turn a server's storage into the source's own tables. It runs none.
 *
 * <p>A {@code ConversionPlanner} goes through the source's {@code Definitions}, and adds {@code
 * ConversionSteps} to the {@code ConversionPhase} in which each may run. The steps that readers and
 * writers have to wait for take the same time however many rows there are.
 *
 * <p>Real tables are the source's own already, so they get only what they lack ({@code
 * InPlaceSteps}).
 */
package tidemark.node.command.promote.convert;
