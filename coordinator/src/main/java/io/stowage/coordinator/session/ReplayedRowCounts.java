package io.stowage.coordinator.session;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.request.RepeatCheck;
import io.stowage.coordinator.request.RepeatedReply;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Gives a repeat the row counts of its first sending. Earlier releases kept none with a
 * transaction's key, so those come from the jobs of its statements, while the history has them.
 */
final class ReplayedRowCounts {
  private final RepeatCheck check;
  private final Supplier<List<JobRecord>> unmatchedJobs;
  private boolean wereAllKnown = true;

  ReplayedRowCounts(RepeatCheck check, KeyOutcomes outcomes) {
    this.check = check;
    this.unmatchedJobs =
        Suppliers.memoize(() -> new ArrayList<>(outcomes.jobsOfTransaction(check.holder().job())));
  }

  /** Is 0 if it is not known. The write may then be other work, which only its COMMIT can tell. */
  long of(SqlStatement write, int number) {
    if (!check.isOld() || !check.isTransaction() || CommandTag.of(write, 0).rows().isEmpty()) {
      return RepeatedReply.rowCountOf(check.holder(), number);
    }
    int at = Iterables.indexOf(unmatchedJobs.get(), job -> isOf(write, job.submission()));
    if (at < 0) {
      wereAllKnown = false;
      return 0;
    }
    JobRecord job = unmatchedJobs.get().remove(at);
    wereAllKnown &= job.state() == JobState.DONE;
    return job.metrics().outputRows();
  }

  boolean wereAllKnown() {
    return wereAllKnown;
  }

  private static boolean isOf(SqlStatement write, JobSubmission job) {
    return job.abridged() ? write.text().startsWith(job.text()) : write.text().equals(job.text());
  }
}
