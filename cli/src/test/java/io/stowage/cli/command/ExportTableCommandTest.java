package io.stowage.cli.command;

import static io.stowage.cli.command.ExportTableCommand.fileNameOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.cli.client.SqlQuoting;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExportTableCommandTest {
  @Test
  void twoTablesNeverShareAFile() {
    assertThat(
            Stream.of(
                    "a.b",
                    "a_b",
                    "a$b",
                    "a.b_c",
                    "a_b.c",
                    "\"a.b\"",
                    "\"a b\"",
                    "\"a%20b\"",
                    "_a_",
                    "\"a\"")
                .map(ExportTableCommand::fileNameOf))
        .doesNotHaveDuplicates();
  }

  @Test
  void theFileIsNamedAfterItsTableAndStaysInItsFolder() {
    assertThat(fileNameOf("größen")).isEqualTo("größen.parquet");
    assertThat(fileNameOf("sales.orders")).isEqualTo("sales.orders.parquet");
    assertThat(fileNameOf("\"../t\"")).isEqualTo("%22..%2Ft%22.parquet");
  }

  @Test
  void theErrorForAnIcebergTableSaysWhatToDo() {
    assertThatThrownBy(() -> SqlQuoting.table("lake.sales.orders"))
        .hasMessageContainingAll("Iceberg", "COPY");
    assertThat(SqlQuoting.table("sales.\"a.b\"")).isEqualTo("\"sales\".\"a.b\"");
  }
}
