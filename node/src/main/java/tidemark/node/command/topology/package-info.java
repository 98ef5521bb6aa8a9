/**
 * {@code tidemark reload} and {@code retire}: changing the sites and nodes of a running replicator.
 *
 * <p>{@code TopologyChange} checks a change and stores it. {@code Retirement} closes a site once
 * another has all that it showed, and {@code OwnSettings} gives a new site an old one's grants and
 * indexes.
 */
package tidemark.node.command.topology;
