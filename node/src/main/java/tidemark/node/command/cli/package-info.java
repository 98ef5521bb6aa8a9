/**
 * The commands, one class for each, and the groups of options that they share. {@code Tidemark}
 * lists them, and turns their failures into messages and exit codes.
 */
package tidemark.node.command.cli;
