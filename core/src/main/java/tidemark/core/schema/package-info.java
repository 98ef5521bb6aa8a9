/** What the replicated tables look like. Nothing else in Tidemark knows any schema. */
package tidemark.core.schema;
