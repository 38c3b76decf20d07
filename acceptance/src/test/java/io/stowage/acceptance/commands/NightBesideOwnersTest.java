package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import io.stowage.coordinator.replay.MembersAgree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mend changes only what the night's statements have changed. */
@ExtendWith(MembersAgree.class)
final class NightBesideOwnersTest {
  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  @TempDir Path folder;

  @BeforeEach
  void createSource() throws Exception {
    cluster.execute("CREATE TABLE source AS SELECT 1 AS k");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "Asia/Tokyo"})
  void daysThatAreDeclaredAgainMayBeOthers(String zone) throws Exception {
    String layout = "PARTITIONED BY HASH (k) SUBPARTITIONED BY (at::date)";
    cluster.execute(
        "SET TIME ZONE 'UTC'; CREATE TABLE t (k int, at timestamptz) %s; INSERT INTO t VALUES (0, '2027-01-03 20:00')"
            .formatted(layout));
    String night =
        "INSERT INTO t SELECT k, at::timestamptz FROM source, (VALUES ('2027-01-04 01:00Z'), ('2027-01-04 20:00Z')) v (at)";
    run(night).succeeded();
    cluster.execute("SET TIME ZONE '%s'; ALTER TABLE t SET %s".formatted(zone, layout));
    correctSource();

    run(night).succeeded();

    assertThat(cluster.column("SELECT k FROM t")).containsExactly("0", "2", "2");
  }

  private void correctSource() throws SQLException {
    cluster.execute("UPDATE source SET k = k + 1");
  }

  private ExternalProcessRun run(String night) throws IOException {
    Path file = Files.writeString(folder.resolve("night.sql"), night);
    return cluster.stowage("run", "--night=monday", file);
  }
}
