package tidemark.lab.bank;

import java.util.stream.Stream;

/**
 * The totals that an auditor would compare, in cents. They agree in every state that the source has
 * committed, and almost never when part of a transfer is missing.
 */
public record LedgerTotals(
    long balances,
    long held,
    long postingsOnAccounts,
    long debits,
    long credits,
    long postings,
    long holds) {

  /** One statement, and so one snapshot. Its one value is what {@link #parse} reads. */
  public static final String QUERY =
      """
      SELECT concat_ws(' ', a.balances, a.held, a.postings, p.debits, p.credits, p.postings, h.holds)
        FROM (SELECT coalesce(sum(balance), 0) AS balances, coalesce(sum(held), 0) AS held,
                     coalesce(sum(postings), 0) AS postings FROM accounts) a,
             (SELECT coalesce(sum(-amount) FILTER (WHERE leg = 0), 0) AS debits,
                     coalesce(sum(amount) FILTER (WHERE leg = 1), 0) AS credits,
                     count(*) AS postings FROM postings) p,
             (SELECT coalesce(sum(amount), 0) AS holds FROM holds) h""";

  public static LedgerTotals parse(String answer) {
    long[] n = Stream.of(answer.split(" ")).mapToLong(Long::parseLong).toArray();
    return new LedgerTotals(n[0], n[1], n[2], n[3], n[4], n[5], n[6]);
  }

  public boolean balance() {
    return balances == 0 && debits == credits && postingsOnAccounts == postings && held == holds;
  }
}
