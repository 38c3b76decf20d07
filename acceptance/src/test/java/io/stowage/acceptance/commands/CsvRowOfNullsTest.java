package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A row of only NULLs that COPY has written is read back, also from beyond the sample. */
final class CsvRowOfNullsTest {
  @AutoClose private final CommandTestbed cluster = new CommandTestbed();

  @Test
  void everyReaderKeepsIt(@TempDir Path folder) throws Exception {
    Path file = folder.toRealPath().resolve("answers.csv");
    cluster.execute("CREATE LOCATION lake '%s'".formatted(file.getParent()));
    cluster.execute(
        """
        COPY (SELECT CASE WHEN g < 190000 THEN g END AS score, md5(nullif(g, 190000)::text) AS remark
          FROM generate_series(1, 200000) g ORDER BY score, remark NULLS FIRST) TO '%s' (FORMAT csv, HEADER)"""
            .formatted(file));
    assertThat(Files.readAllLines(file).indexOf(",")).isEqualTo(190_000);

    cluster.execute("CREATE TABLE copied (score int, remark text)");
    cluster.execute("COPY copied FROM '%s' (FORMAT csv, HEADER)".formatted(file));
    cluster.stowage("import", "imported", file).succeeded();

    for (String rows : List.of("copied", "imported", "read_csv('%s')".formatted(file))) {
      assertThat(cluster.column("SELECT count(*) || ' ' || count(remark) FROM " + rows))
          .as(rows)
          .containsExactly("200000 199999");
    }
  }
}
