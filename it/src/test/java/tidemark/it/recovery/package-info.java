/** Tidemark, a copy or a head is lost, and replication goes on with nothing lost or doubled. */
package tidemark.it.recovery;
