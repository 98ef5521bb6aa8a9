/** The commands, and the wiring of a node from its roles. */
package tidemark.node.cli;
