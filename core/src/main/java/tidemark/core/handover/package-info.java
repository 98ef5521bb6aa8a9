/**
 * The physical decoder beside the source's walsender: when it is at work ({@link
 * tidemark.core.handover.HandoverPolicy}), and how the two are compared ({@link
 * tidemark.core.handover.CommitDigests}).
 */
package tidemark.core.handover;
