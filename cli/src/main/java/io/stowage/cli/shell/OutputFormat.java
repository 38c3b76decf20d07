package io.stowage.cli.shell;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How the rows of a result are printed. None of the formats holds a whole result in memory. */
public enum OutputFormat {
  /** Aligned columns, and then the number of rows. */
  TABLE,

  /**
   * A heading and rows as PostgreSQL's COPY writes them: NULL is empty, and an empty text is
   * quoted.
   */
  CSV,

  /**
   * An array with an object for each row. NaN and the infinities are strings, as JSON has no such
   * numbers.
   */
  JSON;

  static final int PAGE_ROWS = 1000;

  private static final Set<Integer> NUMBERS =
      Set.of(Types.SMALLINT, Types.INTEGER, Types.BIGINT, Types.REAL, Types.DOUBLE, Types.NUMERIC);
  private static final Set<Integer> BOOLEANS = Set.of(Types.BIT, Types.BOOLEAN);
  private static final Pattern NEEDS_QUOTES = Pattern.compile("^$|^\\\\\\.$|[\",\\r\\n]");

  void print(ResultSet result, PrintWriter out) throws SQLException, IOException {
    switch (this) {
      case TABLE -> printTable(result, out);
      case CSV -> printCsv(result, out);
      case JSON -> printJson(result, out);
    }
    out.flush();
  }

  static String count(long rows) {
    return rows == 1 ? "(1 row)" : "(" + rows + " rows)";
  }

  private static void printTable(ResultSet result, PrintWriter out) throws SQLException {
    ResultSetMetaData columns = result.getMetaData();
    List<ResultTablePrinter.Heading> headings = new ArrayList<>();
    for (int column = 1; column <= columns.getColumnCount(); column++) {
      headings.add(
          new ResultTablePrinter.Heading(
              columns.getColumnLabel(column), NUMBERS.contains(columns.getColumnType(column))));
    }
    ResultTablePrinter printer = new ResultTablePrinter(headings, out);
    List<List<String>> page = new ArrayList<>();
    long rows = 0;
    while (result.next()) {
      List<String> row = new ArrayList<>();
      for (int column = 1; column <= headings.size(); column++) {
        row.add(Objects.requireNonNullElse(result.getString(column), ""));
      }
      page.add(row);
      if (++rows % PAGE_ROWS == 0) {
        printer.print(page);
        page.clear();
      }
    }
    printer.print(page);
    out.println(count(rows));
  }

  private static void printCsv(ResultSet result, PrintWriter out) throws SQLException {
    ResultSetMetaData columns = result.getMetaData();
    int width = columns.getColumnCount();
    for (int column = 1; column <= width; column++) {
      out.append(csvField(columns.getColumnLabel(column))).append(column < width ? ',' : '\n');
    }
    while (result.next()) {
      for (int column = 1; column <= width; column++) {
        out.append(csvField(result.getString(column))).append(column < width ? ',' : '\n');
      }
    }
  }

  private static String csvField(@Nullable String text) {
    if (text == null) {
      return "";
    }
    return NEEDS_QUOTES.matcher(text).find() ? '"' + text.replace("\"", "\"\"") + '"' : text;
  }

  /**
   * If the result breaks off, the array is left open, so that no parser takes a part for the whole.
   */
  private static void printJson(ResultSet result, PrintWriter out)
      throws SQLException, IOException {
    ResultSetMetaData columns = result.getMetaData();
    JsonGenerator json =
        new JsonFactory()
            .disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM)
            .setRootValueSeparator(null)
            .createGenerator(out);
    out.print('[');
    for (String separator = ""; result.next(); separator = ",\n ") {
      out.print(separator);
      json.writeStartObject();
      for (int column = 1; column <= columns.getColumnCount(); column++) {
        json.writeFieldName(columns.getColumnLabel(column));
        writeValue(result.getString(column), columns.getColumnType(column), json);
      }
      json.writeEndObject();
      json.flush();
    }
    out.println(']');
  }

  private static void writeValue(@Nullable String text, int type, JsonGenerator json)
      throws IOException {
    if (text == null) {
      json.writeNull();
    } else if (BOOLEANS.contains(type)) {
      json.writeBoolean(text.startsWith("t"));
    } else if (NUMBERS.contains(type) && Character.isDigit(text.charAt(text.length() - 1))) {
      json.writeNumber(text);
    } else {
      json.writeString(text);
    }
  }
}
