/**
 * The interface between the rest of a node and a site's layout. Its two implementations are in the
 * packages {@code tables} and {@code versions}, and {@code layouts} chooses between them.
 */
package tidemark.node.io.replica.site;
