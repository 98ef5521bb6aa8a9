/** Schema changes take effect at their own LSN, or hold the replica and say why. */
package tidemark.it.ddl;
