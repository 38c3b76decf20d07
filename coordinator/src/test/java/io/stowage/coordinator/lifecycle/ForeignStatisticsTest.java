package io.stowage.coordinator.lifecycle;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** Reads files whose footers have wrong statistics, as their writers make them by default. */
class ForeignStatisticsTest extends ExternalFilesTestBase {
  @Test
  void wrongStatisticsOfKnownWritersDropNoRow() throws IOException {
    assertThat(count(bytesOf("polars-decimals"), "amount < 0")).isEqualTo("1");
    assertThat(count(bytesOf("pyarrow3-decimals"), "amount < 100")).isEqualTo("2");
    assertThat(count(bytesOf("pyarrow3-category"), "depot IS NULL")).isEqualTo("1");
  }

  @Test
  void onlyTheBoundsOfAKnownWriterAreUsed() throws IOException {
    run("COPY (SELECT 'bbbb' AS depot) TO '@/own.parquet'");
    String own = Files.readString(lake.resolve("own.parquet"), ISO_8859_1);
    int footer = own.indexOf("depot");
    String wrong = own.substring(0, footer) + own.substring(footer).replace("bbbb", "cccc");
    assertThat(count(wrong, "depot = 'bbbb'")).isEqualTo("0");
    assertThat(count(wrong.replace("stowage version", "unknown version"), "depot = 'bbbb'"))
        .isEqualTo("1");
  }

  private static String bytesOf(String name) throws IOException {
    return Resources.toString(
        Resources.getResource(ForeignStatisticsTest.class, name + ".parquet"), ISO_8859_1);
  }

  private String count(String bytes, String condition) throws IOException {
    String name = "f%d.parquet".formatted(bytes.hashCode());
    Files.writeString(lake.resolve(name), bytes, ISO_8859_1);
    return run("SELECT count(*) FROM read_parquet('@/%s') WHERE %s".formatted(name, condition));
  }
}
