/**
 * {@code tidemark reload} and {@code retire}: changing the sites and nodes of a running replicator.
 *
 * <p>{@code TopologyChange} checks a change and stores it. {@code Retirement} closes a site once
 * another has all that it showed, and {@code OwnSettings} gives a new site an old one's grants and
 * indexes.
 *
 * <p>Every running node tries a proposal before it is stored. From the first change on, the stored
 * record overrides an old file. An edited file is taken up by {@code run}, and refused by a
 * cluster's node ({@code FileEdits}).
 */
package tidemark.node.command.topology;
