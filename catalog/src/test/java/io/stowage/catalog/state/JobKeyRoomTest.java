package io.stowage.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.NameMeaning;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.JobCatalogCommand;
import java.time.InstantSource;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JobKeyRoomTest {
  /** Far more than a coordinator sends, so that few keys stand for many. */
  private static final int NAME_BYTES = 40_000;

  private final CatalogTestDriver driver =
      new CatalogTestDriver(new InMemoryCatalog(InstantSource.system()), 0);
  private final Random random = new Random(1);

  @Test
  void keysThatKeepNamesAreLimitedByTheirSize() {
    int taken = 0;
    while (taken < 4_000 && failUnderKey("k" + taken) != JobState.REFUSED) {
      taken++;
    }
    assertThat((long) taken * NAME_BYTES).isBetween(70_000_000L, 100_000_000L);

    var plain =
        new JobCatalogCommand.Submit(
            driver.submission("DDL", Optional.of("plain")), Optional.empty());
    assertThat(((SubmitReply.Recorded) driver.catalog.call(plain)).job().ended()).isFalse();
  }

  private JobState failUnderKey(String key) {
    byte[] name = new byte[NAME_BYTES];
    random.nextBytes(name);
    var meaning =
        new NameMeaning(0, Base64.getEncoder().encodeToString(name), NameMeaning.Use.CREATE, "s");
    var submission =
        new JobSubmission(
            key,
            driver.coordinator,
            Optional.of(key),
            new SubmissionFingerprint(
                "DDL", Optional.empty(), Optional.empty(), Optional.of(""), List.of(meaning), Map.of()),
            "admin",
            0,
            "DDL",
            List.of(),
            false,
            Map.of(),
            Optional.empty(),
            Optional.empty());
    var failure = new JobCatalogCommand.RecordFailure(submission, CatalogTestDriver.FAILURE);
    return ((SubmitReply.Recorded) driver.catalog.call(failure)).job().state();
  }
}
