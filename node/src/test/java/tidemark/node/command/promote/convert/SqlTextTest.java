package tidemark.node.command.promote.convert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqlTextTest {
  /** {@code @} marks the column, which has the same name as the word that is none. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "year|LIST (EXTRACT(year FROM filed), @)",
        "zone|btree (@) WHERE (valid_to = 'infinity'::timestamp without time zone)",
        "without|btree (((a)::timestamp(3) without time zone), (a AT TIME ZONE @))",
        "hash|hash (@)",
        "gist|EXCLUDE USING gist (@ WITH &&)",
        "days|btree (make_interval(days => @))",
        "zip|btree (((address).zip), (@).zip, (a OPERATOR(public.+) @))",
        "fillfactor|btree (@ DESC) WITH (fillfactor='70')",
        "ucs_basic|btree (@ COLLATE ucs_basic)",
        "text_pattern_ops|btree (\"A\" text_pattern_ops, @ text_pattern_ops) INCLUDE (@)"
      })
  void onlyAColumnIsRenamed(String example) {
    String word = example.substring(0, example.indexOf('|'));
    String sql = example.substring(word.length() + 1);
    assertThat(SqlText.replaceColumns(sql.replace("@", word), Map.of(word, "renamed")))
        .isEqualTo(sql.replace("@", "renamed"));
  }

  /** {@code @} marks where the alias belongs. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT t.id, t.*::s.t AS t\n   FROM ((s.t@\n     JOIN ONLY s.t t_1 USING (id)) JOIN s.t \"T\" ON (true))",
        "SELECT s.t(1, 's.t') FROM s.u,\n    s.t@ TABLESAMPLE system (1), s.t() t_1(x s.t)",
        "CREATE FUNCTION s.f(integer, s.t) RETURNS SETOF s.t RETURN (SELECT 1 FROM s.u, s.t@); ALTER ROUTINE s.f(integer, s.t)",
        "CREATE RULE r AS ON UPDATE TO s.t DO (UPDATE ONLY s.t@ SET id = 1; DELETE FROM s.u USING s.t@;)",
        "INSERT INTO s.t@ (id) VALUES (1); INSERT INTO s.t AS x (id) VALUES (1)",
        "CREATE POLICY p ON s.t AS PERMISSIVE FOR UPDATE TO r USING ((EXISTS ( SELECT FROM s.t t_1)))"
      })
  void onlyATableInAQueryGetsAnAlias(String sql) {
    assertThat(SqlText.withAliases(sql.replace("@", ""), Set.of("s.t")))
        .isEqualTo(sql.replace("@", " AS \"t\""));
  }
}
