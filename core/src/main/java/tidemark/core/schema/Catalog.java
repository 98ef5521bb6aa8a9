package tidemark.core.schema;

import java.util.List;

/**
 * What is replicated, as it stood at the slot's snapshot.
 *
 * @param types statements that create the user-defined types of the columns, in a workable order
 * @param fingerprint a digest of every definition that decides what rows mean; the source reports
 *     it again after each DDL command
 */
public record Catalog(
    List<Table> tables, List<Parent> parents, List<String> types, String fingerprint) {}
