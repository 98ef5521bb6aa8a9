/**
 * The first start: {@code setup} checks both databases and records what all nodes must agree on,
 * and {@code load} copies the existing rows.
 */
package tidemark.node.bootstrap;
