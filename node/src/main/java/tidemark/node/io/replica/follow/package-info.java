/**
 * Gives readers the source's views, routines, grants and policies.
 *
 * <p>{@code WantedObjects} works out, from the definitions that a copy keeps, what the server
 * should have at an LSN. {@code DefinitionFollower} stores the differences in the transaction that
 * publishes that LSN, where {@code following.sql} makes them. So they change with the rows, in one
 * commit, as they did on the source.
 */
package tidemark.node.io.replica.follow;
