package io.stowage.cli.night;

import io.stowage.catalog.job.JobReceipt;
import io.stowage.cli.night.NightLedger.Change;
import io.stowage.model.schema.WriteExtent;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Decides whether a job still finds an input as its night has prepared it, where no job in the
 * files makes that input anew. Monday's bills must not be computed after
 *
 * <pre>
 * Monday    DELETE FROM stage WHERE ...; INSERT INTO stage ...
 * Tuesday   DELETE FROM stage WHERE ...; INSERT INTO stage ...
 * </pre>
 *
 * @param runs tells the jobs that run again, and so prepare their tables anew
 * @param followsChanges false if the user has said that writes by sessions do not matter
 */
record PreparedInputRule(RecordedNight night, int job, IntPredicate runs, boolean followsChanges) {
  /** Says what the job would read. */
  Optional<String> objection() {
    return night.footprint(job).reads.stream()
        .filter(name -> night.makerOf(job, name).isEmpty() && !isAsLastRead(name))
        .flatMap(name -> night.ledger().standingWrites(name).stream())
        .filter(own -> !own.effect().keepsContents() && prepares(own))
        .flatMap(own -> objectionTo(own).stream())
        .findFirst()
        .or(this::objectionToLaterFile)
        .or(this::objectionToTarget)
        .or(this::objectionToFiles);
  }

  /** A file that the command leaves out may have cleared an input once the job had read it. */
  private Optional<String> objectionToLaterFile() {
    return night.receipt(job).stream()
        .flatMap(receipt -> receipt.reads().entrySet().stream())
        .filter(read -> night.footprint(job).reads.contains(read.getKey()))
        .filter(read -> night.makerOf(job, read.getKey()).filter(runs::test).isEmpty())
        .filter(read -> wasClearedAfter(read.getKey(), read.getValue().at()))
        .findFirst()
        .map(
            read ->
                read.getKey() + ", from which another file of this night may have removed rows");
  }

  /** A file that also wrote the table before that moment has only prepared it again. */
  private boolean wasClearedAfter(String name, long at) {
    List<String> preparers =
        night.ledger().ownWrites(name).stream()
            .filter(it -> it.at() < at)
            .map(PreparedInputRule::fileOf)
            .toList();
    return night.ledger().standingWrites(name).stream()
        .filter(it -> it.at() > at && it.changesContents() && it.effect().discards())
        .anyMatch(
            it -> night.isOrphan(it) && !night.isWithdrawn(it) && !preparers.contains(fileOf(it)));
  }

  private static String fileOf(Change change) {
    return change.receipt().orElseThrow().label().file();
  }

  /** A default that the night has set is an input too. */
  private Optional<String> objectionToTarget() {
    return night.footprint(job).statements.stream()
        .flatMap(statement -> statement.fills().stream())
        .flatMap(
            name ->
                night.ledger().ownWrites(name).reversed().stream()
                    .filter(it -> it.effect().altersDefinition())
                    .limit(1))
        .filter(this::prepares)
        .filter(
            own ->
                night.ledger().recordedWrites(own.name()).stream()
                    .filter(it -> !it.isOwn() && it.at() > own.at())
                    .anyMatch(
                        it ->
                            it.changesContents()
                                && it.effect().altersDefinition()
                                && night.isFromSameFile(it)))
        .findFirst()
        .map(own -> "the definition of %s, which another night has altered".formatted(own.name()));
  }

  private boolean isAsLastRead(String name) {
    return night
        .receipt(job)
        .map(it -> it.reads().get(name))
        .filter(read -> read.state().equals(night.ledger().stateOf(name)))
        .isPresent();
  }

  private boolean prepares(Change own) {
    return night
        .jobOf(own)
        .map(by -> by < job && !runs.test(by))
        .orElseGet(() -> !night.isWithdrawn(own));
  }

  private Optional<String> objectionTo(Change own) {
    String name = own.name();
    boolean isMade = own.effect().resets();
    List<Change> others =
        night.ledger().changesSince(name, own.at(), own.write().after()).stream()
            .filter(it -> !it.isOwn() && it.changesContents())
            .toList();
    if (others.stream().allMatch(it -> isCorrectionOf(own, it))) {
      return Optional.empty();
    }
    if (others.stream()
        .map(Change::effect)
        .anyMatch(it -> it.resets() || (!isMade && mayRemoveRowsOf(own.effect(), it)))) {
      return Optional.of(name + ", from which another night may have removed this night's rows");
    }
    // A job that only goes on to edit the table itself makes nothing of the others' rows.
    boolean feedsOthers = !night.footprint(job).writes.keySet().equals(Set.of(name));
    return Optional.of(name + ", which others have written since this night edited it")
        .filter(_ -> followsChanges && feedsOthers && !isMade)
        .filter(_ -> others.stream().anyMatch(it -> mayUndo(own, it)));
  }

  /**
   * Whether the night's write might have to be made again after another. Nothing records the extent
   * of a session's write, so that may have delivered the whole table anew.
   */
  private boolean mayUndo(Change own, Change later) {
    if (own.effect().isOnly(WriteExtent.DEFINITION)) {
      return later.movesName() || convertsRows(own);
    }
    boolean bothAppend =
        own.effect().isOnly(WriteExtent.APPEND) && later.effect().isOnly(WriteExtent.APPEND);
    return !bothAppend
        && !own.effect().isApartFrom(later.effect())
        && !isCorrectionOf(own, later)
        && (later.receipt().isEmpty()
            || own.effect().has(WriteExtent.EDIT)
            || !night.isFromNightsFiles(later));
  }

  private boolean convertsRows(Change alteration) {
    return night.jobOf(alteration).stream()
        .flatMap(by -> night.job(by).statements().stream())
        .anyMatch(it -> StatementEffect.hasWord(it, "using"));
  }

  /** A night of other files that only edits the table corrects the rows that this one has added. */
  private boolean isCorrectionOf(Change own, Change later) {
    return later.effect().isOnly(WriteExtent.EDIT)
        && !night.isFromSameFile(later)
        && !own.effect().has(WriteExtent.EDIT)
        && !own.effect().has(WriteExtent.SUBPARTITION)
        && !fileOf(later).equals(fileOf(own));
  }

  private static boolean mayRemoveRowsOf(WriteEffect own, WriteEffect later) {
    return !own.isOnly(WriteExtent.DEFINITION)
        && (later.has(WriteExtent.EDIT) || later.has(WriteExtent.SUBPARTITION))
        && !own.isApartFrom(later);
  }

  /** Only the files of a run tell which job reads which export. */
  private Optional<String> objectionToFiles() {
    return night.ledger().names().stream()
        .filter(name -> JobReceipt.isExport(name) && !ExternalInputs.of(night.job(job)).isEmpty())
        .filter(
            name ->
                night.makerOf(job, name).isEmpty()
                    && night.wasTakenByAnotherNight(name, Long.MAX_VALUE))
        .filter(
            name ->
                night.ledger().standingWrites(name).stream()
                    .anyMatch(it -> night.isOrphan(it) && prepares(it)))
        .sorted()
        .findFirst()
        .map(
            name ->
                "files, and another night has replaced "
                    + name.substring(JobReceipt.EXPORT.length()));
  }
}
