package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.stowage.cli.night.NightLedger.Change;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells which other nights come before this one, and what they and the later ones have written. The
 * dates of a backfill are in the order of the calendar, and other nights in that of their first
 * runs. One that cannot be shown to be earlier counts as later.
 */
final class NightOrder {
  private static final Pattern DATED = Pattern.compile("(?s)(.*@)\\d{4}-\\d\\d-\\d\\d");

  private final String night;
  private final Set<String> begunEarlier = new HashSet<>();
  private final ListMultimap<String, Change> writes = ArrayListMultimap.create();
  private final Set<String> filesInTurn = new HashSet<>();
  private boolean hasLaterDates;

  /** It knows of no other night until it has read. */
  NightOrder(String night) {
    this.night = night;
  }

  /** Reads the writes to some objects, and to all that is outside the cluster. */
  void read(
      Set<String> names,
      Predicate<Change> isFromOwnFiles,
      NightHistory history,
      NightRecords records)
      throws SQLException {
    Optional<String> backfill = backfillOf(night);
    OptionalLong ofLaterDate =
        backfill.isPresent() ? records.firstJobAfter(night, backfill.get()) : OptionalLong.empty();
    hasLaterDates = ofLaterDate.isPresent();
    long first = Math.min(history.firstJob(), ofLaterDate.orElse(Long.MAX_VALUE));
    if (first == Long.MAX_VALUE) {
      return;
    }
    List<NightReceipt> receipts = NightReceipt.allIn(records.writesBeside(night, first, names));
    for (NightReceipt receipt : receipts) {
      receipt
          .writes()
          .forEach(
              (name, write) ->
                  writes.put(name, new Change(name, Optional.of(receipt), false, write)));
    }
    if (receipts.stream().anyMatch(it -> !isOfSameBackfill(it.night()))) {
      begunEarlier.addAll(records.nightsBegunBefore(history.firstJob()));
    }
    Set<String> takers = new HashSet<>();
    writes.values().stream()
        .filter(it -> it.effect().resets() && isLater(it) && isFromOwnFiles.test(it))
        .forEach(it -> nightOf(it).ifPresent(takers::add));
    if (!takers.isEmpty()) {
      takers.add(night);
      filesInTurn.addAll(records.filesOf(takers, first));
    }
  }

  /** All the files of this night and of the later ones that start its tables afresh, if any do. */
  Set<String> filesInTurn() {
    return filesInTurn;
  }

  boolean hasLaterDates() {
    return hasLaterDates;
  }

  Set<String> names() {
    return writes.keySet();
  }

  /** Those of other nights, oldest first. */
  List<Change> writesTo(String name) {
    return writes.get(name).stream().sorted(Comparator.comparingLong(Change::at)).toList();
  }

  /** Whether a night that comes before this one made the change. */
  boolean isEarlier(Change change) {
    return nightOf(change)
        .filter(it -> isOfSameBackfill(it) ? it.compareTo(night) < 0 : begunEarlier.contains(it))
        .isPresent();
  }

  boolean isLater(Change change) {
    return nightOf(change).isPresent() && !isEarlier(change);
  }

  /** Whether another date of this night's backfill made the change. */
  boolean isOfAnotherDate(Change change) {
    return nightOf(change).filter(this::isOfSameBackfill).isPresent();
  }

  private static Optional<String> nightOf(Change change) {
    return change.receipt().filter(_ -> !change.isOwn()).map(NightReceipt::night);
  }

  private boolean isOfSameBackfill(String other) {
    return backfillOf(night).isPresent() && backfillOf(night).equals(backfillOf(other));
  }

  private static Optional<String> backfillOf(String night) {
    Matcher dated = DATED.matcher(night);
    return dated.matches() ? Optional.of(dated.group(1)) : Optional.empty();
  }
}
