/**
 * The workload {@code core} on a real PostgreSQL: the tables of {@link
 * tidemark.lab.workload.CoreSchema}, their traffic, partitions that roll, migrations and a batch.
 *
 * <p>Every change has a <em>stamp</em>, made of its transaction's number and its place there. An
 * inserted row has the stamp as its id, and an updated one keeps it in a column. Apart from the
 * amount, all other columns are SQL expressions of the id and the stamp. So the {@code CoreModel}
 * needs two numbers for a row that is updated and none for one that is appended, and a read has the
 * replica itself test the other columns against their expressions.
 *
 * <p>No change depends on what is there, so transactions may commit in any order.
 */
package tidemark.lab.ledger;
