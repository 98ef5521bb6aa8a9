package tidemark.core.wal.tuple;

import java.util.Optional;

/**
 * One attribute of a table or of a composite type.
 *
 * @param typeOid the declared type, which may be a domain
 * @param published whether the value is printed. A dropped column is not, nor is a generated column
 *     that the publication leaves out; both still take room in a tuple.
 * @param key whether {@code pgoutput} flags the column as part of the replica identity
 */
public record ColumnLayout(
    String name,
    int typeOid,
    int typeModifier,
    StoredType type,
    boolean published,
    boolean key,
    Optional<MissingValue> missingValue) {}
