/** What the source's and the replica's code share: connecting, quoting, and running SQL. */
package tidemark.node.postgres;
