package io.stowage.coordinator.systemtables;

import static io.stowage.coordinator.systemtables.SystemTable.bigint;
import static io.stowage.coordinator.systemtables.SystemTable.text;

import io.stowage.catalog.access.SystemTableVisibility;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.external.ExportStates;
import io.stowage.coordinator.request.JobSubmissionCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * {@code system.job_receipts}. Of another user's job, it shows only the writes to tables that the
 * reader may use, and neither its key nor the name of its night. Of a job whose outcome is unknown,
 * it shows only the export that may exist.
 */
final class ReceiptsSystemTable {
  /** One read or write of a job. */
  record Use(String name, String kind, long at, String before, String after) {}

  /** {@code states} gives the state that a name has now. */
  record ReceiptRow(
      JobRecord job,
      ReceiptRequest request,
      Use use,
      SystemTableVisibility reader,
      UnaryOperator<String> states) {
    private boolean isOwn() {
      return reader.user().principal().equals(job.submission().principal().login());
    }

    private String night() {
      return isOwn()
          ? request.night()
          : JobSubmissionCodec.digestOf(job.submission().userSince() + "/" + request.night());
    }

    /** Of an object that the reader may not use, it tells only whether that has changed. */
    private String present() {
      String now = use.name.isEmpty() ? JobReceipt.ABSENT : states.apply(use.name);
      return now.equals(use.after)
              || now.equals(JobReceipt.ABSENT)
              || JobReceipt.isExport(use.name)
              || reader.includes(JobReceipt.describedBy(use.name).orElse(use.name))
          ? now
          : "changed";
    }
  }

  static final SystemTable<ReceiptRow> TABLE =
      new SystemTable<>(
          "system.job_receipts",
          List.of(
              bigint("job_id", row -> row.job.id()),
              text(
                  "job_key", row -> row.job.submission().key().filter(_ -> row.isOwn()).orElse("")),
              text("night", ReceiptRow::night),
              text("label", row -> row.isOwn() ? row.request.label() : ""),
              bigint("transaction_id", row -> row.job.submission().transaction().orElse(0L)),
              text("name", row -> row.use.name),
              text("kind", row -> row.use.kind),
              bigint("sequence_number", row -> row.use.at),
              text("state_before", row -> row.use.before),
              text("state_after", row -> row.use.after),
              text("state_now", ReceiptRow::present)),
          ReceiptsSystemTable::rows);

  private ReceiptsSystemTable() {}

  private static Stream<ReceiptRow> rows(SystemTableSources sources, SystemTablePushdown pushdown) {
    Map<String, String> known = new HashMap<>();
    UnaryOperator<String> states =
        name ->
            known.computeIfAbsent(
                name, _ -> stateOf(name, sources.catalog(), pushdown.visibility()));
    var filter =
        new JobFilter(
            new JobFilter.Range(pushdown.atLeast("job_id"), pushdown.atMost("job_id")),
            JobFilter.Range.ALL,
            pushdown.texts("job_key").contains("") ? List.of() : pushdown.texts("job_key"),
            List.of(),
            List.of(),
            List.of(JobState.DONE, JobState.FAILED, JobState.CANCELLED));
    List<String> nights = pushdown.texts("night");
    SystemTableVisibility reader = pushdown.visibility();
    return sources
        .catalog()
        .jobs(new CatalogQuery.ListJobs(filter, false, false, CatalogQuery.MAX_PAGE))
        .filter(job -> job.state() == JobState.DONE || isInDoubt(job))
        .flatMap(
            job ->
                ReceiptRequest.of(job.submission()).stream()
                    .flatMap(
                        request ->
                            usesOf(job, reader).stream()
                                .map(use -> new ReceiptRow(job, request, use, reader, states))))
        .filter(row -> nights.isEmpty() || nights.contains(row.night()));
  }

  private static boolean isInDoubt(JobRecord job) {
    return job.failure().filter(it -> it.state().leavesOutcomeUnknown()).isPresent();
  }

  private static String stateOf(String name, Catalog catalog, SystemTableVisibility reader) {
    return JobReceipt.isExport(name)
        ? ExportStates.of(name, catalog.call(new CatalogQuery.ListLocations(reader.reader())))
        : catalog.call(new CatalogQuery.ReadObjectState(name));
  }

  private static List<Use> usesOf(JobRecord job, SystemTableVisibility reader) {
    boolean isOwn = reader.user().principal().equals(job.submission().principal().login());
    JobReceipt receipt =
        job.receipt().orElseGet(() -> new JobReceipt(0, Map.of(), 0, "", List.of()));
    List<Use> uses = new ArrayList<>();
    boolean isDone = job.state() == JobState.DONE;
    if (isOwn && isDone) {
      uses.add(new Use("", "job", receipt.publishedAt(), "", ""));
      receipt
          .reads()
          .forEach(
              (name, state) -> uses.add(new Use(name, "read", receipt.readAt(), state, state)));
    }
    List<String> kinds =
        receipt.appendedTo().isEmpty() || !isOwn
            ? List.of(receipt.extent())
            : receipt.appendedTo().stream().map(JobReceipt.APPEND_TO::concat).toList();
    for (JobReceipt.Write write : receipt.writes()) {
      if ((isDone || JobReceipt.isExport(write.name()))
          && (isOwn || reader.includes(write.name()))) {
        for (String kind : kinds) {
          uses.add(
              new Use(write.name(), kind, receipt.publishedAt(), write.before(), write.after()));
        }
      }
    }
    return uses;
  }
}
