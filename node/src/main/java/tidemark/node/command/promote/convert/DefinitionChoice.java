package tidemark.node.command.promote.convert;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.node.command.promote.convert.PromotedTables.Age;
import tidemark.node.io.definitions.DefinitionReading;

/**
 * The definitions that a promotion goes by, and how far the rows are known to obey them.
 *
 * @param hasAllDdl whether they were read after all the DDL up to the final LSN. If not, they may
 *     have a grant that was revoked.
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
    return new DefinitionChoice(
        new PromotedTables(catalog, Definitions.parse(body), Age.EXACT),
        Certainty.EXACT,
        true,
        Optional.empty());
  }

  /**
   * Chooses the reading that is proven for the final LSN. If none is, chooses the one whose tables
   * best match the catalog's. On a tie it takes the later one, unless both have the same contents.
   *
   * @param readings those next to the final LSN, in order
   * @param catalogSince the commit that made the catalog of the final LSN
   */
  public static DefinitionChoice among(
      List<DefinitionReading> readings, Lsn finalLsn, Catalog catalog, Lsn catalogSince) {
    DefinitionChoice best =
        new DefinitionChoice(
            new PromotedTables(catalog, new Definitions(List.of()), Age.UNPROVEN),
            Certainty.UNKNOWN,
            true,
            Optional.of(
                "The source's definitions had never been read, so the tables have only their"
                    + " columns, rows and indexes."));
    Set<String> bodies = new HashSet<>();
    int fewest = Integer.MAX_VALUE;
    for (DefinitionReading reading : readings) {
      boolean hasAllDdl =
          readings.stream()
              .filter(each -> each.body().equals(reading.body()))
              .anyMatch(each -> !each.snapshot().missesAny(catalog.source().definers()));
      if (reading.isExactAt(finalLsn) && hasAllDdl) {
        return exact(catalog, reading.body());
      } else if (!bodies.add(reading.body())) {
        continue;
      }
      Age age =
          reading.snapshot().missesAny(catalog.source().droppers())
              ? Age.BEFORE_A_DROP
              : Age.UNPROVEN;
      PromotedTables promotedTables =
          new PromotedTables(catalog, Definitions.parse(reading.body()), age);
      if (promotedTables.mismatches().size() <= fewest) {
        fewest = promotedTables.mismatches().size();
        boolean sameTables =
            fewest == 0
                && reading.isExactAt(catalogSince.max(reading.lsn()))
                && finalLsn.covers(reading.lsn());
        best =
            new DefinitionChoice(
                promotedTables,
                sameTables ? Certainty.SAME_TABLES : Certainty.UNKNOWN,
                hasAllDdl,
                Optional.of(caveat(reading, finalLsn, hasAllDdl, promotedTables.mismatches())));
      }
    }
    return best;
  }

  private static String caveat(
      DefinitionReading reading, Lsn finalLsn, boolean hasAllDdl, List<String> mismatches) {
    return "Constraints, defaults, views, functions, grants and row security "
        + age(reading, finalLsn, hasAllDdl)
        + (mismatches.isEmpty()
            ? ""
            : " These tables differ from that reading, so check their definitions: %s."
                .formatted(String.join(", ", mismatches)));
  }

  private static String age(DefinitionReading reading, Lsn finalLsn, boolean hasAllDdl) {
    if (!finalLsn.covers(reading.lsn())) {
      return "were read at LSN %s, above the final LSN. They may include changes from in between."
          .formatted(reading.lsn());
    }
    boolean outOfDate = reading.lacksDdlAt(finalLsn);
    Lsn seenAt = reading.unchangedUntil().max(reading.lsn());
    Instant seen = Instant.EPOCH.plus(reading.seenMicros(), ChronoUnit.MICROS);
    return "were last seen on the source at %s (LSN %s). ".formatted(seen, seenAt)
        + (outOfDate
            ? "THEY ARE OUT OF DATE: they lack the DDL that was committed at LSN %s, and any after it."
                .formatted(reading.missedDdl())
            : hasAllDdl
                ? "Changes to them after that, if there were any, are missing."
                : "THEY ARE OUT OF DATE: DDL was committed after that.")
        + (reading.isExact()
            ? ""
            : " Tables were locked or altered during that reading, and may have older definitions still.")
        + " Check privileges and policies before you let clients in.";
  }
}
