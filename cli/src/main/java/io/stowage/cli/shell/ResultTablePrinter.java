package io.stowage.cli.shell;

import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** Prints rows in aligned columns, under a heading. */
public final class ResultTablePrinter {
  /** A column's title, and whether it holds numbers, which go to the right. */
  public record Heading(String title, boolean numeric) {}

  private final List<Heading> headings;
  private final PrintWriter out;
  private final int[] widths;
  private boolean started;

  public ResultTablePrinter(List<Heading> headings, PrintWriter out) {
    this.headings = headings;
    this.out = out;
    widths = headings.stream().mapToInt(heading -> width(heading.title())).toArray();
  }

  /** Prints some rows. The columns widen if these need it, so a result need not be held whole. */
  public void print(List<List<String>> rows) {
    for (List<String> row : rows) {
      Arrays.setAll(widths, column -> Math.max(widths[column], width(row.get(column))));
    }
    StringBuilder text = new StringBuilder();
    if (!started) {
      started = true;
      text.append(line(headings.stream().map(Heading::title).toList()));
      text.append(
          Arrays.stream(widths)
              .mapToObj(width -> "-".repeat(width + 2))
              .collect(Collectors.joining("+", "", "\n")));
    }
    rows.forEach(row -> text.append(line(row)));
    out.print(text);
    out.flush();
  }

  private String line(List<String> cells) {
    StringJoiner line = new StringJoiner(" | ", " ", "");
    for (int column = 0; column < widths.length; column++) {
      String cell = cells.get(column);
      String padding = " ".repeat(widths[column] - width(cell));
      line.add(headings.get(column).numeric() ? padding + cell : cell + padding);
    }
    return line.toString().stripTrailing() + "\n";
  }

  private static int width(String text) {
    return text.codePointCount(0, text.length());
  }
}
