package io.stowage.catalog.replay;

import io.stowage.catalog.job.JobFailure;

/** Before cluster version 5 the catalog did not know whether a job had published outside. */
public final class UnrecordedPublications {
  private UnrecordedPublications() {}

  /** A logged failure has nothing but its text to show that its sender has stated the doubt. */
  public static JobFailure inDoubt(JobFailure logged) {
    return logged.message().startsWith(JobFailure.IN_DOUBT) ? logged : logged.withOutputInDoubt();
  }
}
