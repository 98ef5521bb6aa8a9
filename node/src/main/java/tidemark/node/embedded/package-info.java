/**
 * The BookKeeper and ZooKeeper that run inside a node, with every patch to their internals. {@code
 * docs/internals/library-patches.md} lists each patch with its test and its bug report.
 */
package tidemark.node.embedded;
