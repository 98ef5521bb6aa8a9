package tidemark.node.status;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Rows in columns as wide as their contents. A heading that begins with ">" is right-aligned. */
public final class TextTable {
  private final List<String> headings;
  private final List<List<String>> rows = new ArrayList<>();

  public TextTable(String... headings) {
    this.headings = List.of(headings);
    rows.add(this.headings.stream().map(heading -> heading.replace(">", "")).toList());
  }

  public void add(Object... cells) {
    rows.add(Arrays.stream(cells).map(cell -> Objects.toString(cell, "")).toList());
  }

  /** The headings first. A column without contents is left out. */
  public List<String> lines() {
    List<StringBuilder> lines = rows.stream().map(row -> new StringBuilder()).toList();
    IntStream.range(0, headings.size())
        .filter(column -> rows.stream().skip(1).anyMatch(row -> !row.get(column).isEmpty()))
        .forEach(column -> append(column, lines));
    return lines.stream().map(line -> line.toString().stripTrailing()).toList();
  }

  private void append(int column, List<StringBuilder> lines) {
    int width = rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow();
    boolean right = headings.get(column).startsWith(">");
    for (int i = 0; i < rows.size(); i++) {
      String cell = rows.get(i).get(column);
      String padding = " ".repeat(width - cell.length());
      lines.get(i).append(right ? padding + cell : cell + padding).append("  ");
    }
  }
}
