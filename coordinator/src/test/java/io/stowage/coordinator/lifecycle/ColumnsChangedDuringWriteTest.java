package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.coordinator.reply.StatementReply;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A running write never stores its values in other columns than those that it began with. */
final class ColumnsChangedDuringWriteTest extends InMemoryClusterTestBase {
  @BeforeEach
  void createTable() {
    client.run("CREATE TABLE t (a text, b text)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT '1', '2'",
        "INSERT INTO t VALUES ('1', '2') ON CONFLICT DO NOTHING",
        "MERGE INTO t USING (SELECT 1) s ON false WHEN NOT MATCHED THEN INSERT VALUES ('1', '2')"
      })
  void aWriteWithoutAListFailsIfItsColumnsHaveShifted(String write) {
    SessionTestClient other = elsewhere();
    cluster
        .first()
        .before(
            JobCatalogCommand.Commit.class,
            () -> other.run("ALTER TABLE t DROP COLUMN a, ADD COLUMN c text"));

    assertThat(client.error(write)).startsWith("40001");
    assertThat(client.run("TABLE t")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t DROP COLUMN a",
        "ALTER TABLE t ALTER a TYPE jsonb USING jsonb_build_object('code', a)",
        "ALTER TABLE t RENAME a TO z; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME z TO b"
      })
  void aCopyFailsIfItsListedColumnsAreConvertedOrRenamed(String change) {
    try (var sink = ((StatementReply.CopyIn) client.reply("COPY t (a, b) FROM STDIN")).sink()) {
      sink.write(StandardCharsets.UTF_8.encode("12\t34\n"));
      elsewhere().run(change);

      assertThatThrownBy(sink::finish).hasMessageContaining("were changed during this COPY");
    }
    assertThat(client.run("TABLE t")).isEmpty();
  }

  @Test
  void aCopyWithoutAListFailsIfItsTextBecomesJsonb() {
    try (var sink = ((StatementReply.CopyIn) client.reply("COPY t FROM STDIN")).sink()) {
      sink.write(StandardCharsets.UTF_8.encode("12\t34\n"));
      elsewhere().run("ALTER TABLE t ALTER a TYPE jsonb USING jsonb_build_object('code', a)");
      assertThatThrownBy(sink::finish).hasMessageContaining("were changed during this COPY");
    }
    assertThat(client.run("TABLE t")).isEmpty();
  }
}
