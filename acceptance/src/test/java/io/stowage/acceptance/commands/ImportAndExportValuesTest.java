package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Neither command changes a value on its way. */
final class ImportAndExportValuesTest {
  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  @TempDir Path folder;

  @Test
  void aCharIsExportedWithoutPadding() throws SQLException {
    cluster.execute("CREATE TABLE codes AS SELECT 'ab'::char(4) AS code");
    cluster.stowage("export", "codes", "--to", folder).succeeded();
    cluster.stowage("import", "back", folder).succeeded();
    assertThat(cluster.column("SELECT code FROM back")).containsExactly("ab");
  }

  @Test
  void aFractionIsNotRoundedForAnInteger() throws SQLException {
    cluster.execute("CREATE TABLE whole (kg int); CREATE TABLE weights AS SELECT 2::float8 AS kg");
    cluster.stowage("export", "weights", "--to", folder).succeeded();
    cluster.stowage("import", "whole", folder, "--append").succeeded();
    cluster.execute("UPDATE weights SET kg = 1.5");
    cluster.stowage("export", "weights", "--to", folder).succeeded();
    assertThat(cluster.stowage("import", "whole", folder, "--append").toString())
        .contains("kg", "1.5");
    assertThat(cluster.column("SELECT kg FROM whole")).containsExactly("2");
  }

  @Test
  void norIsOneInAnArray() throws SQLException {
    cluster.execute(
        "CREATE TABLE sizes (v int[]); CREATE TABLE halves AS SELECT ARRAY[1.5::float8] AS v");
    cluster.stowage("export", "halves", "--to", folder).succeeded();
    assertThat(cluster.stowage("import", "sizes", folder, "--append").toString()).contains("1.5");
    assertThat(cluster.column("SELECT v FROM sizes")).isEmpty();
  }

  @Test
  void moneyInCsvIsExactAndBothImportAndSqlSayWhatWasDecided() throws Exception {
    Path file =
        Files.writeString(
            folder.resolve("a.csv"), "land,euros,gate\nNA,1298.10,16\nDE,NA,3\nFR,1830.55,16a\n");
    String[] notices = {"\"euros\" has NULL for markers", "\"gate\" is TEXT, because"};
    assertThat(cluster.stowage("import", "bills", file).succeeded()).contains(notices);
    assertThat(cluster.column("SELECT sum(euros) || max(land) FROM bills"))
        .containsExactly("3128.65NA");

    String query = "SELECT land FROM read_csv('%s')".formatted(file);
    cluster.execute("CREATE LOCATION files '%s'".formatted(folder));
    for (String sql : List.of(query, "CREATE TABLE again AS " + query)) {
      assertThat(cluster.stowage("sql", "-c", sql).toString()).contains(notices);
    }
  }

  @Test
  void anImportTakesBracketsLiterallyAndNamesTheFileThatItPassesOver() throws Exception {
    Path meant = Files.createDirectory(folder.resolve("run[1]"));
    Files.writeString(meant.resolve("a.csv"), "k\n1\n");
    Files.writeString(meant.resolve("_late.csv"), "k\n2\n");
    Files.writeString(Files.createDirectory(folder.resolve("run1")).resolve("a.csv"), "k\n3\n");

    assertThat(cluster.stowage("import", "scans", meant).toString()).contains("_late.csv");
    assertThat(cluster.column("TABLE scans")).containsExactly("1");
  }
}
