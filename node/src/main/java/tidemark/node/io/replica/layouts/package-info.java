/** The one place that asks which layout a copy has. */
package tidemark.node.io.replica.layouts;
