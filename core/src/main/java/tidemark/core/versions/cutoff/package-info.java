/**
 * Decides which earlier states a copy keeps readable, and which old row versions those need.
 *
 * <p>A cut-off is a named commit. It reaches every copy as a barrier, so before that commit is
 * published. A pin is a cut-off that a reader's session holds on one site.
 */
package tidemark.core.versions.cutoff;
