package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.cli.night.NightHistory.EarlierJob;
import io.stowage.cli.night.NightRecords.ReceiptRow;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.WriteExtent;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Tells from receipts what has become of a night's tables. Each write names the states before and
 * after it, so a gap in the chain shows a write without a receipt:
 *
 * <pre>
 * TRUNCATE t    7.10 to 7.20    this night
 * INSERT        7.20 to 7.21    this night
 *               7.21 to 7.35    somebody else, since t is in the state 7.35 now
 * </pre>
 */
final class NightLedger {
  private static final int MOST_READINGS = 5;

  /** One link of a chain. Without a receipt, it stands for any number of writes. */
  record Change(
      String name, Optional<NightReceipt> receipt, boolean isOwn, NightReceipt.Write write) {
    WriteEffect effect() {
      return write.effect();
    }

    long at() {
      return write.at();
    }

    boolean changesContents() {
      return !effect().keepsContents()
          && (!write.before().equals(write.after()) || name.startsWith(JobReceipt.OUTSIDE));
    }

    /** Whether the name means another object afterwards, or none. A state starts with the id. */
    boolean movesName() {
      return !write
          .before()
          .replaceFirst("\\D.*", "")
          .equals(write.after().replaceFirst("\\D.*", ""));
    }

    String describe() {
      if (write.after().equals(JobReceipt.ABSENT) && !name.startsWith(JobReceipt.OUTSIDE)) {
        return name + " has been dropped or renamed";
      }
      int dot = write.after().indexOf('.');
      return dot < 0
          ? name + " has changed"
          : "job %s has changed %s".formatted(write.after().substring(dot + 1), name);
    }
  }

  private final String night;
  private final NightHistory history;
  private final Set<String> existing;
  private final Map<Long, NightReceipt> own = new TreeMap<>();
  private final Map<String, String> present = new HashMap<>();
  private final ListMultimap<String, Change> changes = ArrayListMultimap.create();

  NightLedger(String night, NightHistory history, Set<String> existing, List<ReceiptRow> rows) {
    this.night = night;
    this.history = history;
    this.existing = existing;
    for (ReceiptRow row : rows) {
      // Of a table that the user may not see, only a row that is up to date has the real state.
      if (row.night().equals(night)
          && (row.now().equals(row.after()) || !present.containsKey(row.name()))) {
        present.put(row.name(), row.now());
      }
    }
    for (ReceiptRow row : rows) {
      JobReceipt.describedBy(row.name())
          .filter(_ -> row.night().equals(night))
          .ifPresent(name -> present.putIfAbsent(name, row.now().replaceFirst("#.*", "")));
    }
    NightReceipt.allIn(rows).forEach(this::add);
    own.values().forEach(receipt -> history.requireRun(receipt.label().firstRun()));
  }

  /** Reads again if a job of an earlier run ends meanwhile. */
  static NightLedger read(
      String night, List<ScriptJob> jobs, Set<String> existing, NightRecords records)
      throws SQLException {
    List<EarlierJob> earlier = records.jobsOf(night, jobs);
    List<ReceiptRow> rows = List.of();
    for (int reading = 1; !earlier.isEmpty(); reading++) {
      rows = records.receiptsOf(night, earlier);
      List<EarlierJob> again = records.jobsOf(night, jobs);
      boolean isSteady = doneAmong(again).equals(doneAmong(earlier));
      earlier = again;
      if (isSteady) {
        break;
      }
      if (reading == MOST_READINGS) {
        throw new StowageException(
            SqlState.OBJECT_IN_USE,
            "another run of the night %s is under way; wait for it to end".formatted(night));
      }
    }
    var ledger = new NightLedger(night, new NightHistory(night, jobs, earlier), existing, rows);
    ledger.requireOwnJobs(records);
    return ledger;
  }

  /** A superuser also sees the jobs of a dropped user who had the same name. */
  private void requireOwnJobs(NightRecords records) throws SQLException {
    List<Long> unexplained =
        history.doneJobs().stream()
            .filter(job -> receiptOf(job).isEmpty())
            .map(EarlierJob::id)
            .toList();
    if (!unexplained.isEmpty() && records.areOfAnotherUser(unexplained)) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the night %s is that of an earlier user with your name; use another --night"
              .formatted(night));
    }
  }

  private static List<Long> doneAmong(List<EarlierJob> jobs) {
    return jobs.stream().filter(EarlierJob::isDone).map(EarlierJob::id).toList();
  }

  private void add(NightReceipt receipt) {
    boolean isOwn = receipt.night().equals(night);
    if (isOwn) {
      own.put(receipt.job(), receipt);
    }
    receipt
        .writes()
        .forEach(
            (name, write) -> {
              changes.put(name, new Change(name, Optional.of(receipt), isOwn, write));
              changes.get(name).sort(Comparator.comparingLong(Change::at));
            });
  }

  /**
   * Enters a job that was done without a receipt, as before an upgrade. Its states match nothing,
   * so what it wrote is neither written twice nor discarded.
   */
  void assume(EarlierJob job, Map<String, WriteEffect> writes) {
    add(
        new NightReceipt(
            job.id(),
            job.key(),
            night,
            SendingLabel.NONE,
            Map.of(),
            Map.of(),
            Maps.transformValues(
                writes,
                effect ->
                    new NightReceipt.Write(
                        Long.MIN_VALUE + job.id(),
                        effect.has(WriteExtent.OBJECT) ? JobReceipt.ABSENT : "before " + job.id(),
                        "after " + job.id(),
                        effect.given(true)))));
  }

  String night() {
    return night;
  }

  NightHistory history() {
    return history;
  }

  boolean hasRunFile(String digest) {
    return !digest.isEmpty()
        && own.values().stream().anyMatch(it -> it.label().file().equals(digest));
  }

  Optional<NightReceipt> receiptOf(EarlierJob job) {
    return Optional.ofNullable(own.get(job.id()));
  }

  String stateOf(String name) {
    return present.getOrDefault(
        name, existing.contains(name) ? JobReceipt.UNKNOWN : JobReceipt.ABSENT);
  }

  boolean exists(String name) {
    return !stateOf(name).equals(JobReceipt.ABSENT);
  }

  /** Whether somebody else has dropped or renamed the table that the night left under a name. */
  boolean hasLostItsTable(String name) {
    return ownWrites(name).reversed().stream()
        .limit(1)
        .map(last -> last.write().after())
        .anyMatch(left -> !stateOf(name).startsWith(left.substring(0, left.indexOf('.') + 1)));
  }

  /** All that exists, or that a receipt names. */
  Set<String> names() {
    return Sets.union(existing, present.keySet());
  }

  /** Whether an object was there before the first of some of the night's writes. */
  boolean existedBefore(String name, Predicate<Change> counts) {
    return ownWrites(name).stream()
        .filter(counts)
        .findFirst()
        .map(first -> !first.write().before().equals(JobReceipt.ABSENT))
        .orElseGet(() -> exists(name));
  }

  /** Whether any of the night's jobs made something of a table before it started that afresh. */
  boolean hasCarriedOver(String name) {
    long reset =
        ownWrites(name).stream()
            .filter(it -> it.effect().resets())
            .mapToLong(Change::at)
            .min()
            .orElse(0);
    return own.values().stream()
        .flatMap(receipt -> Optional.ofNullable(receipt.reads().get(name)).stream())
        .anyMatch(read -> read.feedsOthers() && read.at() < reset);
  }

  /** The writes of all nights, oldest first. */
  List<Change> recordedWrites(String name) {
    return changes.get(name);
  }

  List<Change> ownWrites(String name) {
    return changes.get(name).stream().filter(Change::isOwn).toList();
  }

  /** The night's writes before a moment, from the last one that started the object afresh. */
  List<Change> standingWrites(String name, long before, Predicate<WriteEffect> startsAfresh) {
    List<Change> standing = new ArrayList<>();
    for (Change change : changes.get(name)) {
      if (change.isOwn() && change.at() < before) {
        WriteEffect effect = change.effect();
        if (startsAfresh.test(effect)) {
          standing.clear();
        } else if (!effect.subpartitions().isEmpty()) {
          standing.removeIf(
              old ->
                  effect.covers(old.effect())
                      || (old.effect().isOnly(WriteExtent.SUBPARTITION)
                          && effect.subpartitions().containsAll(old.effect().subpartitions())));
        }
        standing.add(change);
      }
    }
    return standing;
  }

  /** The night's writes that it has not undone itself. */
  List<Change> standingWrites(String name) {
    return standingWrites(name, Long.MAX_VALUE, WriteEffect::resets);
  }

  /** The whole chain from the state that an object had at some moment to its present one. */
  List<Change> changesSince(String name, long at, String state) {
    List<Change> chain = new ArrayList<>();
    String reached = state;
    for (Change change : changes.get(name)) {
      if (change.at() > at) {
        // A COPY leaves nothing of what it finds, and does not record that.
        if (!JobReceipt.isExport(name)) {
          gap(name, reached, change.write().before()).ifPresent(chain::add);
        }
        chain.add(change);
        reached = change.write().after();
      }
    }
    gap(name, reached, stateOf(name)).ifPresent(chain::add);
    return chain;
  }

  private static Optional<Change> gap(String name, String from, String to) {
    var write = new NightReceipt.Write(0, from, to, WriteEffect.of(WriteExtent.DEFINITION));
    return from.equals(to)
        ? Optional.empty()
        : Optional.of(new Change(name, Optional.empty(), false, write));
  }
}
