/**
 * The decisions that only the layout {@code versions} needs: which connection writes which channels
 * ({@code schedule}), when old row versions are removed ({@code collect}), and which stay for
 * cut-offs ({@code cutoff}). Its sibling is {@code core.tables}.
 */
package tidemark.core.versions;
