package io.stowage.storage.external;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetExportWriterTest {
  @Test
  void aLinkInThePlaceOfItsUnfinishedFileIsNotFollowed(@TempDir Path folder) throws IOException {
    Path secrets = Files.writeString(folder.resolve("secrets"), "kept");
    Files.createSymbolicLink(folder.resolve(".t.parquet.unfinished"), secrets);
    Path file = folder.resolve("t.parquet");
    try (var writer = new ParquetExportWriter(file, List.of(new Field("k", DataType.BIGINT)))) {
      writer.finish();
    }
    assertThat(secrets).hasBinaryContent(new byte[] {'k', 'e', 'p', 't'});
    assertThat(Files.isSymbolicLink(file)).isFalse();
  }

  @Test
  void anExportDoesNotPublishTheUnfinishedFileOfAnother(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("t.parquet");
    List<Field> fields = List.of(new Field("k", DataType.BIGINT));
    try (var first = new ParquetExportWriter(file, fields);
        var second = new ParquetExportWriter(file, fields)) {
      first.finish();
      byte[] whole = Files.readAllBytes(file);
      second.finish();
      assertThat(file).hasBinaryContent(whole);
    }
  }
}
