/**
 * BookKeeper's bookie and client, patched to be safe on a disk that fills up or loses power ({@code
 * journal/full-disks.md}) and against unauthenticated clients ({@code journal/security.md}).
 */
package tidemark.node.embedded.bookkeeper;
