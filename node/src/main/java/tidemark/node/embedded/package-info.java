/**
 * The BookKeeper and ZooKeeper servers that run inside a node, with every patch to their internals.
 */
package tidemark.node.embedded;
