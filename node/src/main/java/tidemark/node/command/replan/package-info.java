/**
 * {@code tidemark replan}: proposes a routing plan from the source's present writes. Capture's
 * leader puts it in force; see {@link tidemark.core.replan}.
 */
package tidemark.node.command.replan;
