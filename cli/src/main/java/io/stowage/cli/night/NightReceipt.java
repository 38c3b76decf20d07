package io.stowage.cli.night;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.cli.night.NightRecords.ReceiptRow;
import io.stowage.model.schema.WriteExtent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What the catalog has recorded of a done job of any night. The receipts of a transaction's
 * statements tell what it read and how it wrote, and that of its COMMIT what was published.
 *
 * @param templates by object, its looks at columns, also those of an IF NOT EXISTS that did nothing
 */
record NightReceipt(
    long job,
    String key,
    String night,
    SendingLabel label,
    Map<String, Read> reads,
    Map<String, Template> templates,
    Map<String, Write> writes) {
  /**
   * The job's first look at an object.
   *
   * @param at a place in the catalog's sequence
   * @param feedsOthers whether a statement read it to write something else
   */
  record Read(long at, String state, boolean feedsOthers) {}

  /** A statement's look at an object, and a digest of the columns that it found. */
  record Template(long job, long at, String state, String columns) {}

  record Write(long at, String before, String after, WriteEffect effect) {}

  private static final String READ = "read";
  private static final String HEADING = "job";

  /** The rows must be in the order of their jobs. */
  static List<NightReceipt> allIn(List<ReceiptRow> rows) {
    List<NightReceipt> receipts = new ArrayList<>();
    // A transaction that has only read has no COMMIT. A note with the same label stands for it.
    Map<String, Collection<ReceiptRow>> uncommitted = new HashMap<>();
    for (Collection<ReceiptRow> group :
        Multimaps.index(rows, row -> row.transaction() == 0 ? row.job() : -row.transaction())
            .asMap()
            .values()) {
      ReceiptRow last = List.copyOf(group).getLast();
      if (last.transaction() == 0) {
        List<ReceiptRow> all = new ArrayList<>(uncommitted.getOrDefault(last.label(), List.of()));
        all.removeIf(row -> !row.kind().equals(READ));
        all.addAll(group);
        receipts.add(merge(all));
      } else if (!last.key().isEmpty() || last.kind().equals(JobReceipt.COMMIT)) {
        receipts.add(merge(List.copyOf(group)));
      } else {
        uncommitted.put(last.label(), group);
      }
    }
    return receipts;
  }

  private static NightReceipt merge(List<ReceiptRow> rows) {
    Map<String, Read> reads = new TreeMap<>();
    Map<String, Write> writes = new TreeMap<>();
    // An IF NOT EXISTS that finds its table reads nothing, though it pins the views that it names.
    Set<Long> needless =
        rows.stream()
            .filter(
                row ->
                    row.kind().equals(WriteExtent.IF_MISSING.toString())
                        && !row.before().isEmpty()
                        && row.transaction() == 0)
            .map(ReceiptRow::job)
            .collect(Collectors.toSet());
    SetMultimap<Long, String> targets = HashMultimap.create();
    rows.stream()
        .filter(row -> !row.kind().equals(HEADING) && !row.kind().equals(READ))
        .forEach(row -> targets.put(row.job(), row.name()));
    for (ReceiptRow row : rows) {
      WriteEffect soFar =
          Optional.ofNullable(writes.get(row.name())).map(Write::effect).orElse(WriteEffect.NONE);
      switch (row.kind()) {
        case HEADING -> {}
        case READ -> {
          if (!soFar.resets() && !needless.contains(row.job())) {
            boolean feedsOthers =
                targets.containsKey(row.job()) && !targets.containsEntry(row.job(), row.name());
            reads.merge(
                row.name(),
                new Read(row.at(), row.before(), feedsOthers),
                (first, _) -> new Read(first.at, first.state, first.feedsOthers || feedsOthers));
          }
        }
        default -> {
          boolean isExplained =
              row.kind().equals(JobReceipt.COMMIT) && writes.containsKey(row.name());
          WriteEffect effect = isExplained ? soFar : soFar.and(WriteEffect.parse(row.kind()));
          boolean existed = !row.before().isEmpty() || row.name().startsWith(JobReceipt.OUTSIDE);
          writes.put(
              row.name(), new Write(row.at(), row.before(), row.after(), effect.given(existed)));
        }
      }
    }
    Map<String, Template> templates = new TreeMap<>();
    for (ReceiptRow row : rows) {
      List<String> state = Splitter.on('#').splitToList(row.before());
      JobReceipt.describedBy(row.name())
          .ifPresent(
              name ->
                  templates.putIfAbsent(
                      name, new Template(row.job(), row.at(), state.getFirst(), state.getLast())));
    }
    ReceiptRow last = rows.getLast();
    return new NightReceipt(
        last.job(),
        last.key(),
        last.night(),
        SendingLabel.parse(last.label()),
        reads,
        templates,
        writes);
  }
}
