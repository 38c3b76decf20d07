package io.stowage.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.history.IdempotencyKeyStore;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeptReplies;
import io.stowage.catalog.job.KeptResult;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.reply.ClaimReply;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.schema.SessionScope;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each command here is also sent twice, and to a replica that was loaded from a snapshot. */
class ClaimKeyCommandTest {
  private static final Optional<String> KEY = Optional.of("k");

  private final ReplayCheckingCatalog catalog = new ReplayCheckingCatalog();
  private final CatalogTestDriver driver = new CatalogTestDriver(catalog, 3);

  @Test
  void onlyTheLatestClaimStands() {
    JobSubmission first = claimed();
    JobSubmission second = claimed();
    assertThat(claim(first, Optional.empty()))
        .isEqualTo(new ClaimReply.RolledBack(JobFailure.TAKEN_OVER));
    assertThat(catalog.call(new JobCatalogCommand.RecordFailure(first, CatalogTestDriver.FAILURE)))
        .isEqualTo(new SubmitReply.RolledBack(JobFailure.TAKEN_OVER));

    assertThat(claim(second, Optional.of(CatalogTestDriver.FAILURE)))
        .isInstanceOf(ClaimReply.Granted.class);
    assertThat(holder().job().failure()).contains(CatalogTestDriver.FAILURE);
    assertThat(claim(first, Optional.empty()))
        .isEqualTo(new ClaimReply.RolledBack(CatalogTestDriver.FAILURE));
  }

  @Test
  void aClaimGetsTheRepliesThatWereCommittedUntilTheKeyExpires() {
    var result =
        new KeptResult(
            "text",
            "request",
            CatalogTestDriver.FIELDS,
            List.of(new KeptResult.Page(1, ByteString.copyFromUtf8("row"))),
            List.of());
    var replies =
        new KeptReplies(
            List.of(3L, 0L),
            Set.of(0),
            List.of(
                new KeptReplies.RecoveredError(
                    CatalogTestDriver.FAILURE, Set.of(1), Set.of("query"))),
            List.of(result),
            Set.of(1),
            Map.of(0, "sources"),
            Set.of("s.t"),
            Map.of(0, new KeptReplies.TemporaryOutcome(1, "checksum")));
    JobSubmission sending = claimed();
    var commit =
        new JobSubmission(
            "commit",
            driver.coordinator,
            KEY,
            sending.fingerprint().with(replies),
            sending.user(),
            sending.userSince(),
            "COMMIT",
            List.of(),
            false,
            Map.of(),
            Optional.empty(),
            sending.scope());
    catalog.call(
        new JobCatalogCommand.RunSchemaCommand(commit, new SchemaCommand.CommitTransaction()));
    assertThat(holder().replies()).isEqualTo(replies);

    catalog.now += IdempotencyKeyStore.LIFE_MS + 1;
    assertThat(claimed().transaction()).isPresent();
  }

  /** A later submission of a transaction that has been granted the key. */
  private JobSubmission claimed() {
    var granted = (ClaimReply.Granted) claimAnew();
    driver.scope = Optional.of(new SessionScope(0, granted.workspace()));
    return driver.submission("COMMIT", KEY);
  }

  private KeyHolder holder() {
    return ((ClaimReply.Taken) claimAnew()).holder();
  }

  private ClaimReply claimAnew() {
    driver.scope = Optional.empty();
    return claim(driver.submission("COMMIT", KEY), Optional.empty());
  }

  private ClaimReply claim(JobSubmission sending, Optional<JobFailure> error) {
    return catalog.call(new JobCatalogCommand.ClaimKey(sending, error));
  }
}
