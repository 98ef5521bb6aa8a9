package tidemark.node.command.promote.convert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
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
}
