package tidemark.node.io.replica.versions.tag;

import java.util.stream.Collectors;
import tidemark.core.apply.TagRange;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;
import tidemark.core.versions.cutoff.KeptLsns;

/** {@link KeptLsns#needVersion} as SQL on a table's undo, whose bounds may be tags. */
public record KeptVersions(Table table, KeptLsns kept) {
  /** The condition that a version was current at none of the LSNs. */
  public String isUnneeded() {
    return kept.isEmpty() ? "true" : lsnsBelow("_tm_from") + " = " + lsnsBeforeEnd();
  }

  /** The condition that a commit at or below the LSN has replaced a version. */
  public String endedBy(Lsn lsn) {
    return asLsn("_tm_to") + " <= " + lsn.bits();
  }

  /** How many of the LSNs are below the commit that replaced a version. */
  public String lsnsBeforeEnd() {
    return lsnsBelow("_tm_to");
  }

  private String lsnsBelow(String bound) {
    return kept.lsns().stream()
        .map(lsn -> Long.toString(lsn.bits() + 1))
        .collect(Collectors.joining(",", "width_bucket(" + asLsn(bound) + ", '{", "}'::int8[])"));
  }

  String asLsn(String bound) {
    String tags =
        "FROM tidemark_data.tag_bounds WHERE '%d' = ANY (relations) ORDER BY bound, lsn"
            .formatted(table.id());
    return """
        CASE WHEN abs(%1$s) < %2$d THEN %1$s
          ELSE coalesce((ARRAY(SELECT lsn %3$s))[width_bucket(%1$s, ARRAY(SELECT bound %3$s))], 0) END\
        """
        .formatted(bound, TagRange.LOWEST_TAG, tags);
  }
}
