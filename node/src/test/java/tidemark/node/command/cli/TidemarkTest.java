package tidemark.node.command.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import tidemark.node.base.postgres.PageRanges;

@Isolated
class TidemarkTest {
  @Test
  void sqlHasAsciiDigitsInALocaleThatHasOthers() {
    Locale before = Locale.getDefault(Locale.Category.FORMAT);
    Locale.setDefault(Locale.Category.FORMAT, Locale.forLanguageTag("fa-IR"));
    try {
      assertThat("%d".formatted(1)).isNotEqualTo("1");

      Tidemark.execute(new String[] {"--version"});

      assertThat(PageRanges.between(1, 2)).isEqualTo("ctid >= '(1,0)' AND ctid < '(2,0)'");
    } finally {
      Locale.setDefault(Locale.Category.FORMAT, before);
    }
  }
}
