package io.stowage.cli.night;

import io.stowage.catalog.job.JobReceipt;
import io.stowage.cli.night.NightLedger.Change;
import io.stowage.model.schema.WriteExtent;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides whether a job may remove what a table holds now. The first run of a statement does what
 * it says. A rerun, or the correction of a done statement, needs an unbroken chain of the night's
 * own receipts. That may pass over another night which has replaced other subpartitions, or has
 * itself started afresh a table that the two use in turn.
 */
record DiscardRule(RecordedNight night) {
  /** Whether the job takes the place of an earlier write of the night. */
  boolean appliesTo(int job, String name) {
    Set<String> dropped = night.footprint(job).drops.keySet();
    return night.isDone(job)
        || (dropped.contains(name) ? dropped : Set.of(name))
            .stream().anyMatch(it -> firstOrphan(it).isPresent());
  }

  /** Says what would be lost. */
  Optional<String> objection(int job, String name, WriteEffect effect) {
    NightLedger ledger = night.ledger();
    Optional<Change> start = startOfChain(job, name);
    if (start.isEmpty()) {
      return Optional.of(name + ", which this night has not made").filter(_ -> ledger.exists(name));
    }
    WriteEffect known =
        effect.subpartitions().isEmpty() && effect.isOnly(WriteExtent.SUBPARTITION)
            ? start.get().effect()
            : effect;
    List<Change> chain =
        new ArrayList<>(ledger.changesSince(name, start.get().at(), start.get().write().after()));
    if (!ledger.exists(name) && !chain.isEmpty() && chain.getLast().receipt().isEmpty()) {
      chain.removeLast();
    }
    Set<String> takers = new HashSet<>();
    for (Change change : chain) {
      Optional<String> other =
          change.receipt().filter(_ -> !change.isOwn()).map(NightReceipt::night);
      if (effect.resets() && change.effect().resets() && isUsedInTurn(job, change)) {
        other.ifPresent(takers::add);
      }
      if (!change.changesContents()
          || night.jobOf(change).isPresent()
          || other.filter(takers::contains).isPresent()
          || known.spares(change.effect())) {
        continue;
      }
      if (!change.isOwn()) {
        return Optional.of("what others have written to %s since".formatted(name));
      }
      if (!isSuperseded(job, change)) {
        return Optional.of(
            "what job %d, which is not in these files, wrote to %s"
                .formatted(change.receipt().orElseThrow().job(), name));
      }
    }
    return Optional.empty();
  }

  private Optional<Change> startOfChain(int job, String name) {
    List<Change> standing = night.ledger().standingWrites(name);
    return night.ledger().ownWrites(name).reversed().stream()
        .filter(
            it ->
                night
                    .jobOf(it)
                    .filter(by -> by == job || (by < job && it.effect().resets()))
                    .isPresent())
        .findFirst()
        .or(() -> firstOrphan(name).filter(_ -> !night.isDone(job)))
        .or(() -> standing.stream().limit(1).filter(it -> it.effect().resets()).findAny());
  }

  private Optional<Change> firstOrphan(String name) {
    return night.ledger().ownWrites(name).stream().filter(night::isOrphan).findFirst();
  }

  /** A night that makes a table of that table's own rows would lose those of the other night. */
  private boolean isUsedInTurn(int job, Change change) {
    boolean carriesRowsOver =
        IntStream.range(0, job)
            .filter(
                earlier ->
                    night.footprint(earlier).reads.contains(change.name())
                        && night.makerOf(earlier, change.name()).isEmpty())
            .mapToObj(night::receipt)
            .flatMap(Optional::stream)
            .flatMap(receipt -> Stream.ofNullable(receipt.reads().get(change.name())))
            .anyMatch(NightReceipt.Read::feedsOthers);
    boolean mayNotOverwrite =
        night.footprint(job).statements.stream()
            .anyMatch(it -> it instanceof SqlStatement.CopyToLocation copy && !copy.overwrite());
    boolean renamesRowsAway =
        night
            .writersBefore(job, change.name())
            .filter(earlier -> night.makerOf(earlier, change.name()).isEmpty())
            .map(night::footprint)
            .anyMatch(
                it -> it.renames.containsKey(change.name()) && it.reads.contains(change.name()));
    if (carriesRowsOver
        || renamesRowsAway
        || night.ledger().hasCarriedOver(change.name())
        || (mayNotOverwrite && JobReceipt.isExport(change.name()))) {
      return false;
    }
    return night.isFromSameFile(change)
        || night
            .usersAfter(job, change.name())
            .map(night::footprint)
            .anyMatch(
                it ->
                    it.reads.contains(change.name())
                        && !it.writes.keySet().equals(Set.of(change.name())));
  }

  /** Whether something in the files takes the place of a job that has left them. */
  private boolean isSuperseded(int job, Change orphan) {
    String name = orphan.name();
    List<Change> standing = night.ledger().standingWrites(name);
    if (!night.isDone(job) || !standing.contains(orphan)) {
      return true;
    }
    Set<Integer> applied =
        standing.stream().flatMap(it -> night.jobOf(it).stream()).collect(Collectors.toSet());
    return night.isWithdrawn(orphan)
        && (!orphan.effect().accumulates()
            || night
                .usersAfter(job, name)
                .anyMatch(
                    it -> night.footprint(it).writes.containsKey(name) && !applied.contains(it)));
  }
}
