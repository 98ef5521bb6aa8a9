package tidemark.node.command.promote.convert;

import java.sql.SQLException;
import tidemark.node.base.postgres.DatabaseLocale;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.definitions.Definitions;
import tidemark.node.io.definitions.Definitions.Portability;
import tidemark.node.io.definitions.Definitions.Relation;

/**
 * The source has checked every row against its bounds and checks. This says when that is a proof on
 * another server too, which may compare texts or hash values in another way.
 *
 * @param mayMark whether our role can say so in the catalogs, which takes a superuser
 */
record RowProofs(PromotedTables promotedTables, boolean sameLocale, boolean mayMark) {
  static RowProofs on(Session session, PromotedTables promotedTables) throws SQLException {
    String locale = session.text(DatabaseLocale.QUERY);
    return new RowProofs(
        promotedTables,
        promotedTables.all(Definitions.Server.class).stream()
            .anyMatch(source -> source.locale().equals(locale)),
        session.queryBoolean("SELECT current_setting('is_superuser')::bool"));
  }

  boolean carryOver(Portability portability) {
    return portability == Portability.ANY_SERVER
        || (portability == Portability.SAME_LOCALE && sameLocale);
  }

  /** Whether a partition's rows are sure to lie within its bound and those of its ancestors. */
  boolean boundsHold(Relation partition) {
    return promotedTables
        .partitionedAbove(partition.owner())
        .allMatch(parent -> carryOver(parent.keyPortability()));
  }
}
