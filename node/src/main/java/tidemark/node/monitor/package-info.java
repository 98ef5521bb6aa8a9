/** What an operator is told: the status, as a record, as text, and over HTTP. */
package tidemark.node.monitor;
