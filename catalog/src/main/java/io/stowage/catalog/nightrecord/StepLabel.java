package io.stowage.catalog.nightrecord;

import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.ReceiptRequest;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Says for which run and step a job is sent. It travels as the label of a {@link ReceiptRequest}.
 *
 * @param step {@link StepId#NOBODY} for the work of a mend that belongs to no step
 */
public record StepLabel(NightCall.RunId run, StepId step) {
  private static final Pattern FORM =
      Pattern.compile("@(\\d{1,18})/(\\d{1,18})/(\\d{1,18})/(\\d{1,18})");

  public static Optional<StepLabel> of(JobSubmission job) {
    return ReceiptRequest.of(job).flatMap(StepLabel::of);
  }

  public static Optional<StepLabel> of(ReceiptRequest request) {
    Matcher parts = FORM.matcher(request.label());
    IntToLongFunction part = group -> Long.parseLong(parts.group(group));
    return parts.matches()
        ? Optional.of(
            new StepLabel(
                new NightCall.RunId(part.applyAsLong(1), part.applyAsLong(2)),
                new StepId(part.applyAsLong(3), part.applyAsLong(4))))
        : Optional.empty();
  }

  @Override
  public String toString() {
    return "@" + run.night() + "/" + run.run() + "/" + step.night() + "/" + step.step();
  }
}
