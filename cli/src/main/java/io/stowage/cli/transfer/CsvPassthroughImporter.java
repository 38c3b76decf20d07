package io.stowage.cli.transfer;

import io.stowage.cli.client.SqlQuoting;
import io.stowage.model.table.Field;
import io.stowage.storage.external.CsvSchemaInference;
import io.stowage.storage.external.TextFileDialect;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import org.postgresql.copy.CopyIn;

/**
 * Imports CSV files by sending their bytes unchanged, after schema inference has validated them.
 */
final class CsvPassthroughImporter extends TableImporter {
  private final CsvSchemaInference survey;
  private final TextFileDialect.Csv dialect;
  private final byte[] buffer = new byte[1 << 18];

  CsvPassthroughImporter(CsvSchemaInference survey, TextFileDialect.Csv dialect) {
    this.survey = survey;
    this.dialect = dialect;
  }

  @Override
  List<Field> fields() {
    return survey.fields();
  }

  @Override
  String options() {
    return "FORMAT csv, DELIMITER %s, NULL %s"
        .formatted(
            SqlQuoting.literal(String.valueOf(dialect.delimiter())),
            SqlQuoting.literal(dialect.nullText()));
  }

  @Override
  void send(CopyIn copy, Consumer<Path> progress) throws SQLException, IOException {
    for (CsvSchemaInference.DataByteRange records : survey.records()) {
      progress.accept(records.file());
      send(records, copy);
    }
  }

  /** Ends the last row, if the file does not, so that it stays apart from the next file's first. */
  private void send(CsvSchemaInference.DataByteRange records, CopyIn copy)
      throws SQLException, IOException {
    byte last = '\n';
    try (InputStream in = Files.newInputStream(records.file())) {
      in.skipNBytes(records.from());
      for (long left = records.to() - records.from(); left > 0; ) {
        int count = in.read(buffer, 0, (int) Math.min(left, buffer.length));
        if (count < 0) {
          throw new EOFException(records.file() + " changed while it was read; import it again");
        }
        copy.writeToCopy(buffer, 0, count);
        last = buffer[count - 1];
        left -= count;
      }
    }
    if (last != '\n') {
      copy.writeToCopy(new byte[] {'\n'}, 0, 1);
    }
  }
}
