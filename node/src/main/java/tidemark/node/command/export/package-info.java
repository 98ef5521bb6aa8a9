/**
 * {@code tidemark export}: an SQL script that gives an ordinary database the source's state at one
 * LSN.
 *
 * <p>{@code Export} reads the rows as any reader would, at a cut-off or a pin. {@code SchemaScript}
 * writes the definitions that a promotion would go by.
 */
package tidemark.node.command.export;
