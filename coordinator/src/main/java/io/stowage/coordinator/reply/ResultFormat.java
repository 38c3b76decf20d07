package io.stowage.coordinator.reply;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.protocol.engine.CopyToLineFormatter;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.sql.statement.CopyOptions;
import io.stowage.sql.statement.SqlStatement;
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
public record ResultFormat(ResultRowFormat form, Optional<EncodedResultRows> header) {
  /** Refuses options that do not suit the fields. Times are in the current zone. */
  public static ResultFormat of(SqlStatement statement, List<Field> fields) {
    if (!(statement instanceof SqlStatement.CopyOut(_, _, CopyOptions options))
        || options.format() == CopyOptions.Format.BINARY) {
      return new ResultFormat(
          new ResultRowFormat.Values(SqlTimeZone.current().name()), Optional.empty());
    }
    List<String> names = fields.stream().map(Field::name).toList();
    return new ResultFormat(
        formOf(options, alwaysQuoted(options, names)),
        options.header() && formOf(options, List.of()) instanceof ResultRowFormat.Lines lines
            ? Optional.of(header(lines, names))
            : Optional.empty());
  }

  public static ResultRowFormat.Copy formOf(CopyOptions options, List<Integer> alwaysQuoted) {
    return options.format() == CopyOptions.Format.BLOCKS
        ? new ResultRowFormat.Blocks()
        : new ResultRowFormat.Lines(
            options.format() == CopyOptions.Format.CSV,
            options.delimiter(),
            options.quote(),
            options.escape(),
            options.nullText(),
            alwaysQuoted,
            SqlTimeZone.current().name());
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

  private static EncodedResultRows header(ResultRowFormat.Lines lines, List<String> names) {
    EncodedResultRows row =
        EncodedResultRows.of(
            1, names.stream().map(name -> name.getBytes(StandardCharsets.UTF_8)).toList());
    return new EncodedResultRows(0, CopyToLineFormatter.of(row, names.size(), lines).values());
  }
}
