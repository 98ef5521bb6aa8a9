/**
 * Plans the SQL steps that turn a server's storage into the source's own tables. It runs none.
 *
 * <p>A {@code Conversion} goes through the source's {@code Definitions}, and adds {@code Steps} to
 * the {@code Phase} in which each may run. Those that readers and writers have to wait for take no
 * longer for more rows.
 */
package tidemark.node.promote.convert;
