package io.stowage.coordinator.reply;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.protocol.engine.CopyLines;
import io.stowage.protocol.engine.RowForm;
import io.stowage.protocol.engine.TextRows;
import io.stowage.sql.statement.CopyOptions;
import io.stowage.sql.statement.Statement;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The format in which a statement returns its rows.
 *
 * @param header the line of column names that COPY TO sends first, if asked to; it does not count
 *     as a row
 */
public record Presentation(RowForm form, Optional<TextRows> header) {
  /** Refuses options that do not suit the fields. */
  public static Presentation of(Statement statement, List<Field> fields) {
    if (!(statement instanceof Statement.CopyOut(_, _, CopyOptions options))) {
      return new Presentation(RowForm.VALUES, Optional.empty());
    }
    List<String> names = fields.stream().map(Field::name).toList();
    return new Presentation(
        formOf(options, alwaysQuoted(options, names)),
        options.header() && formOf(options, List.of()) instanceof RowForm.Lines lines
            ? Optional.of(header(lines, names))
            : Optional.empty());
  }

  public static RowForm.Copy formOf(CopyOptions options, List<Integer> alwaysQuoted) {
    return options.format() == CopyOptions.Format.BLOCKS
        ? new RowForm.Blocks()
        : new RowForm.Lines(
            options.format() == CopyOptions.Format.CSV,
            options.delimiter(),
            options.quote(),
            options.escape(),
            options.nullText(),
            alwaysQuoted);
  }

  private static List<Integer> alwaysQuoted(CopyOptions options, List<String> names) {
    for (String name : options.forceQuote()) {
      if (!names.contains(name)) {
        throw new StowageException(
            SqlState.UNDEFINED_COLUMN,
            "FORCE_QUOTE names \"%s\", which is not copied".formatted(name));
      }
    }
    return options.forceQuoteAll()
        ? IntStream.range(0, names.size()).boxed().toList()
        : options.forceQuote().stream().map(names::indexOf).toList();
  }

  private static TextRows header(RowForm.Lines lines, List<String> names) {
    TextRows row =
        TextRows.of(1, names.stream().map(name -> name.getBytes(StandardCharsets.UTF_8)).toList());
    return new TextRows(0, CopyLines.of(row, names.size(), lines).values());
  }
}
