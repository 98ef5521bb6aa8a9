/**
 * What the storage of both layouts has in common: the checks that come before the source's text is
 * run ({@code TrustedNames}, {@code GeneratedColumnCheck}), dropping without harm to users' objects
 * ({@code SafeDrop}), the indexes that an operator has declared, and the tables in which large
 * values and spent chunks wait.
 */
package tidemark.node.io.replica.storage;
