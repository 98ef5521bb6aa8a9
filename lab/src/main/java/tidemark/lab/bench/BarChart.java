package tidemark.lab.bench;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** A bar up to the median of each name's runs, and a dot for every run, so that none is hidden. */
record BarChart(String title, Map<String, List<Double>> runs, boolean logarithmic) {
  private static final int WIDTH = 720;
  private static final int LEFT = 90;
  private static final int LONGEST = 420;
  private static final int TOP = 40;
  private static final int ROW = 28;

  String svg() {
    int height = TOP + ROW * runs.size() + 8;
    StringBuilder svg = new StringBuilder();
    svg.append(
        format(
            """
            <svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="13">
            <rect width="100%%" height="100%%" fill="white"/>
            <text x="8" y="22" font-weight="bold">%s%s</text>
            """,
            WIDTH, height, escaped(title), logarithmic ? " (logarithmic, from 1)" : ""));
    int y = TOP;
    for (Map.Entry<String, List<Double>> each : runs.entrySet()) {
      svg.append(row(each.getKey(), each.getValue().stream().sorted().toList(), y));
      y += ROW;
    }
    return svg.append("</svg>\n").toString();
  }

  private String row(String name, List<Double> sorted, int y) {
    double median = (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
    String colour = name.equals("tidemark") ? "#1f77b4" : "#b8bfc6";
    return format(
            "<text x=\"%d\" y=\"%d\" text-anchor=\"end\">%s</text>",
            LEFT - 8, y + 14, escaped(name))
        + format(
            "<rect x=\"%d\" y=\"%d\" width=\"%.0f\" height=\"20\" fill=\"%s\"/>",
            LEFT, y, length(median), colour)
        + sorted.stream()
            .map(
                run ->
                    format("<circle cx=\"%.0f\" cy=\"%d\" r=\"2.5\"/>", LEFT + length(run), y + 10))
            .collect(Collectors.joining())
        + format(
            "<text x=\"%.0f\" y=\"%d\">%s</text>\n",
            LEFT + 10 + length(sorted.get(sorted.size() - 1)),
            y + 14,
            sorted.stream()
                .map(run -> format(run < 100 ? "%.1f" : "%,.0f", run))
                .collect(Collectors.joining(" / ")));
  }

  private double length(double value) {
    double most = runs.values().stream().flatMap(List::stream).reduce(Double.MIN_VALUE, Math::max);
    return LONGEST
        * (logarithmic ? Math.log(Math.max(1, value)) / Math.log(Math.max(2, most)) : value / most);
  }

  private static String escaped(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;");
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static String format(String template, Object... values) {
    return String.format(Locale.ROOT, template, values);
  }
}
