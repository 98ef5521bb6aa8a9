/**
 * Makes a database that already has a new source's rows its replica, with no row copied: the old
 * source of a switchover, and the other sites.
 *
 * <p>Each sets the tables with its rows aside ({@code FormerPrimary}, {@code FormerReplica}). An
 * initial sync without rows then makes all that a replica has, and each of those tables takes the
 * place of an empty one ({@code InPlaceSync}).
 */
package tidemark.node.bootstrap.inplace;
