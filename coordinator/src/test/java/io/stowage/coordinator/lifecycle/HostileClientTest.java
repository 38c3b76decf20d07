package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.model.access.UserIdentity;
import io.stowage.sql.statement.SqlStatement;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What one client can make a coordinator hold or compute. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostileClientTest extends InMemoryClusterTestBase {
  private static final String SLOW_LIMIT =
      "SELECT 1 LIMIT CASE WHEN repeat('a', 3000000) ~ '(a?){400}(a*){400}b' THEN 1 END";

  private final List<StatementReply> closedResults = new ArrayList<>();

  @Test
  void namesAreLimited() {
    String name = "y".repeat(1024);
    assertThat(client.run("CREATE TABLE t (%s int)".formatted(name))).isEqualTo("CREATE TABLE");
    assertThat(client.error("CREATE TABLE u (x%s int)".formatted(name))).startsWith("54000");
    assertThat(client.error("BEGIN; SAVEPOINT \"x%s\"".formatted(name))).startsWith("54000");
  }

  @Test
  void aTimeoutEndsBindingOutsideAJob() {
    client.run("SET statement_timeout = '200ms'");
    SqlStatement select = client.session().parse(SLOW_LIMIT).getFirst();
    assertThatThrownBy(() -> client.session().describe(select, List.of()))
        .hasMessageContaining("statement_timeout");
    assertThat(client.error("CREATE VIEW v AS " + SLOW_LIMIT)).startsWith("57014");
  }

  @Test
  void oneUserCannotTakeAllPlacesForLookups() throws InterruptedException {

    CompletableFuture<Boolean> finish = new CompletableFuture<>();
    JobSettings hostile = JobSettings.defaultsFor(new UserIdentity("mal", 1));

    for (int i = 0; i < 20; i++) {
      Thread lookup =
          Thread.startVirtualThread(
              () -> {
                var _ =
                    cluster
                        .first()
                        .jobs
                        .withListing(hostile, new StatementCancellation(), _ -> finish.join());
              });

      while (lookup.getState() != Thread.State.WAITING) {
        Thread.sleep(1);
      }
    }
    try {
      assertThat(client.run("SELECT count(*) >= 0 FROM pg_class")).isEqualTo("t");
      assertThat(cluster.first().connect("ann").run("SELECT count(*) > 0 FROM system.users"))
          .isEqualTo("t");
    } finally {
      finish.complete(true);
    }
  }

  @Test
  void aSessionKeepsNeitherTheTextNorTheRowsOfAStatementThatHasEnded() throws InterruptedException {
    // The history keeps the start of a text, so these are longer than that.
    String comment = "/* " + "x".repeat(10_000) + " */";
    awaitCollection(textOf("DROP TABLE %s IF EXISTS nothing".formatted(comment)));
    awaitCollection(textOf("SELECT %s 2 + 2".formatted(comment)));
    assertThat(closedResults).hasSize(1);
  }

  /** Runs a statement, closes any result without reading it, and returns the statement's text. */
  private WeakReference<String> textOf(String sql) {
    SqlStatement statement = client.session().parse(sql).getFirst();
    if (client.session().execute(statement, List.of()) instanceof StatementReply.Rows rows) {
      rows.rows().close();
      closedResults.add(rows);
    }
    return new WeakReference<>(statement.text());
  }

  private static void awaitCollection(WeakReference<?> reference) throws InterruptedException {
    while (!reference.refersTo(null)) {
      System.gc();
      Thread.sleep(200);
    }
  }
}
