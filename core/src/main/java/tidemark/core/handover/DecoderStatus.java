package tidemark.core.handover;

/**
 * Which decoder is at work, and why. It is written as JSON.
 *
 * @param decoder {@code physical} or {@code logical}
 * @param fallbacks how often the physical decoder has handed over to the walsender under this
 *     capture leader
 * @param lastFallback why it did so the last time; empty if it never has
 * @param auditedTransactions how many transactions this leader has compared with {@code pgoutput}
 * @param mismatch the difference that an audit has found; empty if there is none
 * @param fellBack whether the walsender decodes because the physical decoder cannot
 * @param provenRelease the {@code server_version_num} of the last release that has passed a trial;
 *     zero if none has
 */
public record DecoderStatus(
    String decoder,
    String reason,
    long fallbacks,
    String lastFallback,
    long auditedTransactions,
    String mismatch,
    boolean fellBack,
    int provenRelease) {
  public static final String PHYSICAL = "physical";
  public static final String LOGICAL = "logical";

  /** The status unless the operator has opted in to physical decoding. */
  public static final DecoderStatus NOT_ENABLED =
      new DecoderStatus(LOGICAL, "physical decoding is not enabled", 0, "", 0, "", false, 0);
}
