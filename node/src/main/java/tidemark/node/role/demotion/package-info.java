/**
 * Moves roles away from a node that is slow or half cut off. The gate decides ({@link
 * tidemark.core.election.NodeComparison}), and every node measures and obeys.
 */
package tidemark.node.role.demotion;
