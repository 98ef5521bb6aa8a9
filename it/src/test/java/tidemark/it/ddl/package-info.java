/** Schema changes take effect at their own LSN, or stop the replica and say why. */
package tidemark.it.ddl;
