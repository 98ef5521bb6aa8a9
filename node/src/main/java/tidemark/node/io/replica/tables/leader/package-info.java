/** Schema changes and the source's definitions, inside the transaction that writes real tables. */
package tidemark.node.io.replica.tables.leader;
