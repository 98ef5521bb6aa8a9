package tidemark.core.schema;

/**
 * A relation's part in a partitioned table.
 *
 * @param keyColumn the number of the first column of its own partition key; 0 if it has none, or
 *     one that does not compare as that column's type does
 * @param bound as PostgreSQL prints it; empty if it is no partition
 */
public record Partitioning(int keyColumn, String bound) {}
