package tidemark.it.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.core.log.Tuple;
import tidemark.core.routing.PartitionHash;
import tidemark.core.schema.Table;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;

class PartitionHashTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      int2    | 21   | (n - 500)::int2
      int4    | 23   | hashint4(n)
      int8    | 20   | hashint8extended(n, 0) >> n % 64
      text    | 25   | left(repeat(concat(md5(n::text), 'é'), 3), n % 70)
      varchar | 1043 | n::varchar
      uuid    | 2950 | md5(n::text)::uuid
      """)
  void agreesWithPostgresAloneAndInACompositeKey(String type, int oid, String value) {
    Database database = Servers.newDatabase();
    database.execute(
        "CREATE TABLE one (a %1$s) PARTITION BY HASH (a); CREATE TABLE two (a %1$s, b int) PARTITION BY HASH (a, b)"
            .formatted(type));
    List<Table.Column> columns =
        List.of(new Table.Column(1, "a", oid, -1, type), new Table.Column(2, "b", 23, -1, "int4"));
    List<Table.KeyColumn> key = List.of(Table.KeyColumn.at(0), Table.KeyColumn.at(1));
    PartitionHash one =
        new PartitionHash(
            new Table(1, "public", "one", columns, key.subList(0, 1), List.of(), List.of(), 0));
    PartitionHash two =
        new PartitionHash(new Table(2, "public", "two", columns, key, List.of(), List.of(), 0));
    List<String> rows =
        database.rows(
            """
            SELECT a, n,
              (SELECT r FROM generate_series(0, 36) r WHERE satisfies_hash_partition('one'::regclass, 37, r, a)),
              (SELECT r FROM generate_series(0, 39) r WHERE satisfies_hash_partition('two'::regclass, 40, r, a, n))
            FROM generate_series(1, 1000) n, LATERAL (SELECT %s AS a) value
            """
                .formatted(value));
    assertThat(rows).hasSize(1000);
    for (String row : rows) {
      String[] fields = row.split("\\|");
      Tuple tuple = Tuple.of(List.of(Optional.of(fields[0]), Optional.of(fields[1])));
      assertThat(one.slice(tuple, 37) + "|" + two.slice(tuple, 40))
          .as(row)
          .isEqualTo(fields[2] + "|" + fields[3]);
    }
  }
}
