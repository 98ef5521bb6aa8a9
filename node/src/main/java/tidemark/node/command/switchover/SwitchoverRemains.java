package tidemark.node.command.switchover;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import tidemark.core.switchover.SwitchoverPhase;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.PromotedCheck;
import tidemark.node.io.replica.SwitchoverRecord;
import tidemark.node.io.replica.storage.SafeDrop;

/**
 * The schemas that a source has from the switchover that made it one. They can go once the replicas
 * exist: a node that was away then learns the direction from those.
 */
public record SwitchoverRemains(Session source, List<String> schemas) {
  /** Schema {@code tidemark} comes last, since it has the functions that drop the others. */
  private static final String UNUSED =
      """
      SELECT nspname FROM pg_namespace
      WHERE CASE WHEN nspname ~ '^tidemark(_data|_retired_.*)?$' AND nspowner IN (SELECT oid FROM pg_roles WHERE rolsuper)
        THEN tidemark.users_dependent('SCHEMA', quote_ident(nspname)) IS NULL END
      ORDER BY nspname DESC
      """;

  /** A {@link SafeDrop} cannot drop its own functions. This fails if anything else needs them. */
  private static final String DROP_THE_LAST =
      """
      SELECT concat(
        (SELECT 'DROP ROUTINE ' || string_agg(oid::regprocedure::text, ', ') || '; ' FROM pg_proc WHERE pronamespace = own),
        (SELECT 'DROP TABLE ' || string_agg(oid::regclass::text, ', ') || '; ' FROM pg_class WHERE relnamespace = own AND relkind = 'r'),
        'DROP SCHEMA tidemark')
      FROM to_regnamespace('tidemark') own
      """;

  /** Leaves out a schema that a user's object depends on. */
  public static SwitchoverRemains on(Session source, DatabaseUri uri) throws SQLException {
    boolean hasSwitched =
        PromotedCheck.isPromoted(source)
            && SwitchoverRecord.decidedOn(source, uri)
                .filter(record -> record.phase().isAtLeast(SwitchoverPhase.REVERSED))
                .isPresent();
    return new SwitchoverRemains(source, hasSwitched ? source.texts(UNUSED) : List.of());
  }

  public void remove() throws SQLException {
    // Its schema may stay, and it would outrank the switchovers of the next replicator.
    Optional<SwitchoverRecord> record = SwitchoverRecord.on(source);
    if (record.filter(it -> it.phase().isAtLeast(SwitchoverPhase.REVERSED)).isPresent()) {
      record.get().withoutDirection().save(source);
    }
    for (String schema : schemas) {
      source.execute(
          schema.equals("tidemark") ? source.text(DROP_THE_LAST) : SafeDrop.of("SCHEMA", schema));
    }
  }
}
