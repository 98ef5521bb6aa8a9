/** A promoted replica is the source as of the final LSN, and can take the source's place. */
package tidemark.it.promotion;
