package tidemark.node.command.promote.convert;

import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.definitions.DefinitionParser;
import tidemark.node.io.definitions.DefinitionReading;
import tidemark.node.io.definitions.Definitions;
import tidemark.node.io.definitions.KnownDefinitions;
import tidemark.node.io.definitions.StoredDefinitions;

/**
 * The definitions that a promotion goes by, and how far the rows are known to obey them.
 *
 * @param hasAllDdl whether they have all the DDL up to the final LSN, but for views that they list
 *     as left out. If not, they may have a grant that was revoked.
 * @param caveat what the operator has to know about their age
 */
public record DefinitionChoice(
    PromotedTables outline, Certainty certainty, boolean hasAllDdl, Optional<String> caveat) {
  /** What is known of the source's DDL between the reading and the final LSN. */
  public enum Certainty {
    /** There was none. */
    EXACT,
    /** Tables, keys and partitions stayed as they were, but a constraint may have been dropped. */
    SAME_TABLES,
    UNKNOWN
  }

  /** For definitions that were read from a source which had stopped writing. */
  public static DefinitionChoice exact(Catalog catalog, String body) {
    return exact(catalog, Definitions.parse(body));
  }

  public static DefinitionChoice exact(Catalog catalog, Definitions body) {
    return new DefinitionChoice(
        new PromotedTables(catalog, body), Certainty.EXACT, true, Optional.empty());
  }

  /**
   * For a source that is lost: what a copy has stored.
   *
   * @param catalogSince the commit that made the catalog of the final LSN
   */
  public static DefinitionChoice stored(
      Session copy, DefinitionParser parser, Lsn finalLsn, Catalog catalog, Lsn catalogSince)
      throws SQLException {
    Optional<KnownDefinitions> known =
        new StoredDefinitions(copy).at(finalLsn, catalog.source().definers());
    return known.isEmpty()
        ? neverRead(catalog)
        : of(known.get(), parser.parse(known.get().body()), finalLsn, catalog, catalogSince);
  }

  static DefinitionChoice neverRead(Catalog catalog) {
    return new DefinitionChoice(
        new PromotedTables(catalog, new Definitions(List.of())),
        Certainty.UNKNOWN,
        false,
        Optional.of(
            "The source's definitions had never been read, so the tables have only their"
                + " columns, rows and indexes."));
  }

  static DefinitionChoice of(
      KnownDefinitions known, Definitions body, Lsn finalLsn, Catalog catalog, Lsn catalogSince) {
    DefinitionReading reading = known.reading();
    if (reading.isExactAt(finalLsn) && known.areAsRead() && known.hasAllDdl()) {
      return exact(catalog, body);
    }
    PromotedTables tables = new PromotedTables(catalog, body);
    boolean hasAllDdl = known.hasAllRights() && !tables.hasOutdatedNames();
    boolean sameTables =
        tables.mismatches().isEmpty()
            && reading.isExactAt(catalogSince.max(reading.lsn()))
            && finalLsn.covers(reading.lsn());
    return new DefinitionChoice(
        tables,
        sameTables ? Certainty.SAME_TABLES : Certainty.UNKNOWN,
        hasAllDdl,
        Optional.of(caveat(reading, finalLsn, hasAllDdl, tables.mismatches())));
  }

  private static String caveat(
      DefinitionReading reading, Lsn finalLsn, boolean hasAllDdl, List<String> mismatches) {
    return "Constraints, defaults, views, functions, grants and row security "
        + age(reading, finalLsn, hasAllDdl)
        + (mismatches.isEmpty()
            ? ""
            : " These tables differ from their definitions, so check them: %s."
                .formatted(String.join(", ", mismatches)));
  }

  private static String age(DefinitionReading reading, Lsn finalLsn, boolean hasAllDdl) {
    if (!finalLsn.covers(reading.lsn())) {
      return "were read at LSN %s, above the final LSN. They may include changes from in between."
          .formatted(reading.lsn());
    }
    Lsn seenAt = reading.unchangedUntil().max(reading.lsn());
    Instant seen = Instant.EPOCH.plus(reading.seenMicros(), ChronoUnit.MICROS);
    return "were last seen on the source at %s (LSN %s). ".formatted(seen, seenAt)
        + (hasAllDdl
            ? "They have the DDL since then too, but not what fires no event trigger, such as REASSIGN OWNED."
            : "THEY ARE OUT OF DATE: DDL was committed after that, and not all that it changed could be printed.")
        + " Check privileges and policies before you let clients in.";
  }
}
