package io.stowage.cli.command;

import io.stowage.cli.night.AbsentJobs;
import io.stowage.cli.night.FileOrder;
import io.stowage.cli.night.RerunRequest;
import io.stowage.cli.night.RetryingJobSubmitter;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options of {@code stowage run} that say which jobs run, for which dates, and how urgently.
 */
final class NightOptions {
  private static final Pattern RANGE = Pattern.compile("(\\w+)=(.+)\\.\\.(.+)");
  private static final int MOST_DAYS = 10_000;

  @Option(
      names = "--rerun",
      paramLabel = "JOB",
      description =
          "Runs a job of the --night again, and all that depend on it. Name a table that it writes, its file, or FILE:LINE.")
  List<String> forced = new ArrayList<>();

  @Option(
      names = "--ignore-changes",
      description = "Runs no job again just because its inputs have changed.")
  boolean ignoresChanges;

  @Option(names = "--dry-run", description = "Says what would run and why, and runs nothing.")
  boolean dryRun;

  @Option(
      names = "--backfill",
      paramLabel = "NAME=FIRST..LAST",
      description = "Runs the files for each date in turn, as the parameter NAME.")
  @Nullable String backfill;

  @Option(
      names = "--priority",
      paramLabel = "LEVEL",
      description = "Of all jobs: low, normal or high.")
  @Nullable String priority;

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      description = "When the night should have ended: the next 06:00 here, or a TIMESTAMPTZ.")
  @Nullable String deadline;

  @Option(
      names = "--order",
      paramLabel = "given|dependencies",
      description =
          "Whether a job reads a table before a later file creates or replaces it, or waits for that file.")
  @Nullable String order;

  @Option(
      names = "--absent",
      paramLabel = "undo|keep",
      description =
          "For the jobs that the --night has done and the command lacks: whether other files or parameters correct them, or their work stays.")
  @Nullable String absent;

  AbsentJobs absentJobs() {
    return switch (absent) {
      case null -> AbsentJobs.UNSTATED;
      case "undo" -> AbsentJobs.UNDO;
      case "keep" -> AbsentJobs.KEEP;
      default ->
          throw new StowageException(
              SqlState.INVALID_PARAMETER_VALUE, "--absent takes undo or keep");
    };
  }

  FileOrder order() {
    return switch (order) {
      case null -> FileOrder.UNSTATED;
      case "given" -> FileOrder.GIVEN;
      case "dependencies" -> FileOrder.DEPENDENCIES;
      default ->
          throw new StowageException(
              SqlState.INVALID_PARAMETER_VALUE, "--order takes given or dependencies");
    };
  }

  /** One date of a backfill. */
  record BackfillDay(String parameter, String date) {}

  RerunRequest request() {
    return new RerunRequest(order(), forced, !ignoresChanges);
  }

  /** Empty without {@code --backfill}. */
  List<BackfillDay> days() {
    if (backfill == null) {
      return List.of();
    }
    Matcher range = RANGE.matcher(backfill);
    try {
      if (range.matches()) {
        LocalDate first = LocalDate.parse(range.group(2));
        long more = ChronoUnit.DAYS.between(first, LocalDate.parse(range.group(3)));
        if (more >= 0 && more < MOST_DAYS) {
          return LongStream.rangeClosed(0, more)
              .mapToObj(day -> new BackfillDay(range.group(1), first.plusDays(day).toString()))
              .toList();
        }
      }
    } catch (DateTimeParseException _) {
      // The message below shows the form.
    }
    throw new StowageException(
        SqlState.INVALID_PARAMETER_VALUE,
        "--backfill takes up to %,d dates, the earlier one first, as in DAY=2027-01-01..2027-01-31"
            .formatted(MOST_DAYS));
  }

  void applyTo(RetryingJobSubmitter submitter) throws SQLException {
    if (priority != null) {
      submitter.setDefault("priority", priority);
    }
    if (deadline != null) {
      // All the dates of a backfill share one.
      deadline =
          deadline.matches("([01]\\d|2[0-3]):[0-5]\\d")
              ? next(LocalTime.parse(deadline)).toString()
              : deadline;
      submitter.setDefault("deadline", deadline);
    }
  }

  private static Instant next(LocalTime time) {
    ZonedDateTime now = ZonedDateTime.now(ZoneId.systemDefault());
    return (now.with(time).isAfter(now) ? now : now.plusDays(1)).with(time).toInstant();
  }
}
