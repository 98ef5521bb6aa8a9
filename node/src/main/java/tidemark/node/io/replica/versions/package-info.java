/**
 * The layout {@code versions}, in which each table is a view over its current rows and their undo.
 * This package only adapts the packages {@code layout}, {@code view} and {@code ddl} to {@code
 * SiteLayout}.
 */
package tidemark.node.io.replica.versions;
