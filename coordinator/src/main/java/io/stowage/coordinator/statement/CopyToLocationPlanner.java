package io.stowage.coordinator.statement;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.coordinator.external.CancellableIo;
import io.stowage.coordinator.external.CopyToSink;
import io.stowage.coordinator.external.ExternalSink;
import io.stowage.coordinator.external.ExternalTableResolver;
import io.stowage.coordinator.reply.ResultFormat;
import io.stowage.model.access.Privilege;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.Location;
import io.stowage.model.table.Field;
import io.stowage.sql.statement.CopyOptions;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;

/** Chooses where and how a {@code COPY ... TO 'url'} writes, and checks that its user may. */
final class CopyToLocationPlanner {
  private CopyToLocationPlanner() {}

  static ExternalSink sink(
      SqlStatement.CopyToLocation copy,
      List<Field> fields,
      JobIdentity job,
      Optional<ReceiptRequest> receipt,
      ExternalTableResolver resolver) {
    Location location = resolver.location(copy.url(), Privilege.INSERT);
    CopyOptions options = copy.options();
    boolean isCsv = options.format() == CopyOptions.Format.CSV;
    ExternalFileFormat format =
        isCsv
            ? new ExternalFileFormat.Csv(
                options.delimiter(),
                options.quote(),
                options.escape(),
                options.nullText(),
                options.header())
            : ExternalFileFormat.PARQUET;
    List<ExternalColumn> columns =
        fields.stream().map(field -> new ExternalColumn(field.name(), field.type())).toList();
    String firstLine = isCsv ? firstLine(copy, fields) : "";
    return CancellableIo.call(
        () ->
            new CopyToSink(
                copy,
                new ExternalSource(location, format, columns),
                firstLine,
                job.token(),
                receipt));
  }

  private static String firstLine(SqlStatement.CopyToLocation copy, List<Field> fields) {
    StringBuilder line = new StringBuilder();
    ResultFormat.of(new SqlStatement.CopyOut(copy.text(), copy.query(), copy.options()), fields)
        .header()
        .ifPresent(
            header ->
                header.forEach(
                    (bytes, from, length) -> line.append(new String(bytes, from, length, UTF_8))));
    return line.toString();
  }
}
