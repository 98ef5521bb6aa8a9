package tidemark.core.promotion;

/**
 * How far a promotion has come on one server. The server stores each phase in the transaction that
 * brings it about, and never goes back.
 */
public enum PromotionPhase {
  /** Nothing has been changed. While all servers are here, the source can be opened again. */
  REPLICATING,
  /** Tidemark's nodes can no longer write to it. */
  FENCED,
  /** It knows the final LSN, and which servers were chosen. The others stay in this phase. */
  DECIDED,
  /** It has no change above the final LSN. */
  REWOUND,
  /** It has its steps, and may have run some. No table takes writes. */
  PLANNED,
  /** Tables may take writes. Only the primary gets here. */
  OPEN;

  public boolean isBefore(PromotionPhase other) {
    return compareTo(other) < 0;
  }
}
