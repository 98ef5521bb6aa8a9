package tidemark.core.schema;

import java.util.List;

/**
 * Something on the source that shows a role only a part of a table. Such a role reads it only by
 * the source's grants and policies.
 *
 * @param exempt the roles whose members it does not limit, by name
 */
public record ReadLimit(Kind kind, List<String> exempt) {
  /** A superuser is exempt from both. */
  public enum Kind {
    /** The owner is exempt unless it is forced, and so is any role with {@code BYPASSRLS}. */
    ROW_SECURITY,
    /** Those who may select from the whole table are exempt. */
    COLUMN_GRANTS
  }
}
