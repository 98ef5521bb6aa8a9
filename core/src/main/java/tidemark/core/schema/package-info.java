/**
 * What the replicated tables look like: a {@code Catalog} of tables, parents and types, as it stood
 * at some place in the source's WAL. Nothing else in Tidemark knows any schema.
 *
 * <p>The source describes them in JSON, and that is also how they are stored, so the names of the
 * records' fields are part of the formats.
 */
package tidemark.core.schema;
