package io.stowage.cli.night;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.cli.night.NightHistory.EarlierJob;
import io.stowage.cli.night.NightLedger.Change;
import io.stowage.cli.night.SubpartitionProbe.Sight;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.WriteExtent;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementExtents;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One job and all that it takes along, which run together or not at all. That is sound only if each
 * finds its inputs and its target as in a first run. If {@code rates} is corrected after
 *
 * <pre>
 *   1  CREATE TABLE bills (...)
 *   2  INSERT INTO bills SELECT ... FROM parcels
 *   3  INSERT INTO bills SELECT ... FROM rates
 * </pre>
 *
 * then 3 must run again, which takes 1 to remove its earlier rows, and so 2 as well.
 */
final class RerunTrial {
  /** Says why the jobs cannot run. */
  static final class ObstacleException extends Exception {
    private static final long serialVersionUID = 1;

    ObstacleException(String reason) {
      super(reason);
    }
  }

  private final RecordedNight night;
  private final NightLedger ledger;
  private final ExternalChanges external;
  private final SubpartitionProbe probe;
  private final DiscardRule discards;
  private final Set<Integer> accepted;
  private final Set<Integer> forced;
  private final RerunRequest request;
  private final Map<Integer, Integer> heldBack;
  private final Map<Integer, String> added = new HashMap<>();
  private final NavigableSet<Integer> unchecked = new TreeSet<>();

  /**
   * {@code accepted} has the jobs that run in any case, and {@code heldBack} those that wait for a
   * stale one, each with that.
   */
  RerunTrial(
      RecordedNight night,
      ExternalChanges external,
      SubpartitionProbe probe,
      Set<Integer> accepted,
      Set<Integer> forced,
      RerunRequest request,
      Map<Integer, Integer> heldBack) {
    this.night = night;
    this.ledger = night.ledger();
    this.external = external;
    this.probe = probe;
    this.discards = new DiscardRule(night);
    this.accepted = accepted;
    this.forced = forced;
    this.request = request;
    this.heldBack = heldBack;
  }

  /** Returns the jobs that must run for this one's sake, with their reasons. */
  Map<Integer, String> startingWith(int first, String reason)
      throws ObstacleException, SQLException {
    add(first, reason);
    while (!unchecked.isEmpty()) {
      check(unchecked.removeFirst());
    }
    // A job that has never run may just fail, unless others are undone for its sake.
    boolean undoes = added.keySet().stream().anyMatch(night::isDone);
    for (int job : new TreeSet<>(added.keySet())) {
      if (night.isDone(job)
          || (undoes
              && (job == first
                  || replacesOrphan(job)
                  || dependentsOf(job).anyMatch(night::isDone)))) {
        requireInputs(job);
      }
      requirePreparedInputs(job);
      requireCatalogsAsInItsTurn(job);
      requireNoLaterRows(job);
    }
    return added;
  }

  boolean replacesOrphan(int job) {
    return !night.isDone(job)
        && night.footprint(job).writes.keySet().stream()
            .anyMatch(name -> discards.appliesTo(job, name));
  }

  /** The later jobs whose results would be out of date once this one has run. */
  Stream<Integer> dependentsOf(int job) {
    Stream.Builder<Integer> dependents = Stream.builder();
    for (String name : night.footprint(job).writes.keySet()) {
      WriteEffect effect = effectOf(job, name);
      boolean redefines = effect.has(WriteExtent.OBJECT) || effect.has(WriteExtent.DEFINITION);
      night
          .usersAfter(job, name)
          .filter(
              other -> {
                JobFootprint later = night.footprint(other);
                return redefines
                    || (later.reads.contains(name) && !effect.keepsContents())
                    || effect.disturbs(later.effectOn(name).given(true));
              })
          .forEach(dependents);
    }
    if (night.job(job).writesOutside()) {
      IntStream.range(job + 1, night.size())
          .filter(other -> external.writersFor(other).anyMatch(writer -> writer == job))
          .forEach(dependents::add);
    }
    AlterationRule.recreatorsAfter(night, job).forEach(dependents);
    new AttributeRule(night, job).laterSetters().forEach(dependents);
    return dependents.build();
  }

  /** The positions of the job's plain CREATEs whose objects an earlier run has left. */
  Set<Integer> replacingStatements(int job) {
    JobFootprint own = night.footprint(job);
    Set<Integer> positions =
        new TreeSet<>(Maps.filterValues(own.creates, name -> isLeftOver(job, name)).keySet());
    IntStream.range(0, own.statements.size())
        .filter(
            at ->
                night.isDone(job)
                    && StatementEffect.indexNamedBy(own.statements.get(at)).isPresent())
        .forEach(positions::add);
    IntStream.range(0, own.statements.size())
        .filter(
            at ->
                own.statements.get(at) instanceof SqlStatement.CopyToLocation copy
                    && meetsOwnFiles(job, copy))
        .forEach(positions::add);
    return positions;
  }

  /** The night's own views whose columns may change, since it goes on to make all their readers. */
  Stream<String> viewsFreeToChange(int job) {
    JobFootprint own = night.footprint(job);
    return own.statements.stream()
        .filter(SqlStatement.CreateView.class::isInstance)
        .flatMap(create -> create.writes().stream())
        .filter(view -> isLeftOver(job, view))
        .filter(
            view ->
                night.presentDependentsOf(view).stream()
                    .allMatch(
                        it ->
                            own.writes.containsKey(it)
                                || isMadeAfter(job, it)
                                || isCorrectedAfter(job, it)));
  }

  private boolean isCorrectedAfter(int job, String name) {
    return night
        .usersAfter(job, name)
        .anyMatch(it -> !night.isDone(it) && night.footprint(it).leaves.containsKey(name));
  }

  private boolean meetsOwnFiles(int job, SqlStatement.CopyToLocation copy) {
    String name = JobReceipt.nameOfExport(copy.url(), copy.isSingleFile());
    return !copy.overwrite()
        && night.writersBefore(job, name).findAny().isEmpty()
        && discards.appliesTo(job, name)
        && isLeftOver(job, name);
  }

  /** The objects that the job must find as the night has left them, or else leave alone. */
  Set<String> guardedBy(int job) {
    Set<String> guarded = new TreeSet<>(carriedOffBy(job));
    JobFootprint own = night.footprint(job);
    for (String name : own.writes.keySet()) {
      // Whoever else has refreshed a materialized view, another REFRESH loses nothing.
      boolean isOnlyRefreshed = own.refreshes.contains(name) && !own.leaves.containsKey(name);
      // No statement removes rows from an Iceberg table.
      if (!isOnlyRefreshed
          && !name.startsWith(JobReceipt.OUTSIDE)
          && own.effectOn(name).discards()
          && (discards.appliesTo(job, name)
              || (own.creates.containsValue(name) && isLeftOver(job, name)))) {
        guarded.add(name);
      }
    }
    return guarded;
  }

  private void add(int job, String reason) {
    if (!runs(job)) {
      added.put(job, reason);
      unchecked.add(job);
    }
  }

  private boolean runs(int job) {
    return accepted.contains(job) || added.containsKey(job);
  }

  /** A job that has never run is sent in any case. */
  private boolean isSent(int job) {
    return runs(job) || !night.isDone(job);
  }

  private boolean existsFor(int job, String name) {
    return night
        .writersBefore(job, name)
        .filter(this::isSent)
        .flatMap(writer -> Stream.ofNullable(night.footprint(writer).leaves.get(name)))
        .findFirst()
        .orElseGet(() -> ledger.exists(name) || name.equals(FootprintResolver.PUBLIC));
  }

  private WriteEffect effectOf(int job, String name) {
    WriteEffect effect = night.footprint(job).effectOn(name);
    return effect.has(WriteExtent.IF_MISSING)
        ? effect.given(existsFor(job, name) || name.startsWith(JobReceipt.OUTSIDE))
        : effect;
  }

  private boolean isLeftOver(int job, String name) {
    boolean isMadeEarlier =
        night
            .writersBefore(job, name)
            .flatMap(writer -> Stream.ofNullable(night.footprint(writer).leaves.get(name)))
            .findFirst()
            .orElse(false);
    return !isMadeEarlier
        && existsFor(job, name)
        && ledger.ownWrites(name).stream()
            .filter(it -> it.write().before().equals(JobReceipt.ABSENT) && it.changesContents())
            .anyMatch(it -> night.jobOf(it).isPresent() || night.isWithdrawn(it));
  }

  private void check(int job) throws ObstacleException, SQLException {
    requireRepeatable(job);
    String why = "it depends on " + title(job);
    dependentsOf(job).forEach(dependent -> add(dependent, why));
    if (!night.isDone(job) && !night.job(job).isWrite()) {
      return;
    }
    checkNames(job);
    external
        .writersFor(job)
        .filter(external::wasExportTaken)
        .forEach(writer -> add(writer, title(job) + " needs its files written anew"));
    JobFootprint own = night.footprint(job);
    for (String name : Sets.union(own.writes.keySet(), own.reads)) {
      checkContents(job, name);
      checkMovedLoad(job, name);
      checkWithdrawnAlteration(job, name);
      checkFormerDefinition(job, name);
      checkFormerIndex(job, name);
      checkFormerIcebergTable(job, name);
    }
    for (String name : guardedBy(job)) {
      checkDiscard(job, name);
    }
  }

  private void requireRepeatable(int job) throws ObstacleException, SQLException {
    ScriptJob own = night.job(job);
    if (ledger.history().latest(own).filter(EarlierJob::isUnfinished).isPresent()
        && night.step(job).needs().stream().anyMatch(need -> runs(need) && night.isDone(need))) {
      throw new ObstacleException(title(job) + " is still running; wait for it, or cancel it");
    }
    // Under the key of a sending that has not failed, the cluster reads nothing anew.
    boolean listsAnew = night.isDone(job) || (own.isWrite() && !external.mayBePublished(job));
    if (listsAnew
        && external.overwritersOf(job).stream()
            .anyMatch(it -> external.mayBePublished(it) || replacesOrphan(it))) {
      throw new ObstacleException(title(job) + " reads files that the night goes on to replace");
    }
    if (listsAnew && !isNamedByLine(job)) {
      Optional<String> export = external.orphanedExportReadBy(job);
      if (export.isPresent()) {
        throw new ObstacleException(
            "%s would read %s, which this night has written by a COPY that is not in the files; remove that export, or add --rerun %s if it may be read"
                .formatted(title(job), export.get(), own.origin()));
      }
    }
    if (!night.isDone(job)) {
      return;
    }
    if (own.key().isPresent()) {
      throw new ObstacleException(title(job) + " has a job_key of its own, and so runs only once");
    }
    Integer awaited = heldBack.get(job);
    if (awaited != null) {
      throw new ObstacleException(
          title(job)
              + (awaited == job
                  ? " is stale"
                  : " comes after a job that is stale, " + title(awaited)));
    }
    if (own.statements().stream().anyMatch(StatementEffect::goesBackInHistory)) {
      throw new ObstacleException(title(job) + " would bring back other rows than it did");
    }
  }

  /** Each name must mean what it does in a first run. */
  private void checkNames(int job) throws ObstacleException {
    JobFootprint own = night.footprint(job);
    for (String name : own.required) {
      if (!existsFor(job, name)) {
        creatorOf(job, name).ifPresent(creator -> takeAlong(creator, job));
      }
    }
    Set<String> inTheWay = new TreeSet<>(own.vacant);
    for (JobFootprint.NameLookup lookup : own.lookups) {
      boolean isThere = existsFor(job, lookup.meant()) || own.required.contains(lookup.meant());
      lookup.candidates().stream()
          .takeWhile(name -> !(isThere && name.equals(lookup.meant())))
          .filter(name -> !name.equals(lookup.meant()))
          .forEach(inTheWay::add);
    }
    if (night.isDone(job)) {
      Maps.filterValues(own.drops, cascades -> !cascades).keySet().stream()
          .flatMap(name -> night.presentDependentsOf(name).stream())
          .filter(name -> !own.writes.containsKey(name) && isMadeAfter(job, name))
          .forEach(inTheWay::add);
    }
    for (String name : inTheWay) {
      if (existsFor(job, name) && (night.isDone(job) || isMadeAfter(job, name))) {
        takeAlong(
            creatorOf(job, name)
                .orElseThrow(
                    () ->
                        new ObstacleException(
                            "%s would now find %s, which was not there the first time"
                                .formatted(title(job), name))),
            job);
      }
    }
  }

  private boolean isMadeAfter(int job, String name) {
    return night
        .usersAfter(job, name)
        .anyMatch(it -> night.isDone(it) && night.footprint(it).leaves.getOrDefault(name, false));
  }

  /** The job that decides whether this one finds an object. */
  private Optional<Integer> creatorOf(int job, String name) {
    return night
        .writersBefore(job, name)
        .filter(it -> night.footprint(it).leaves.containsKey(name))
        .findFirst();
  }

  private void requireInputs(int job) throws ObstacleException, SQLException {
    for (String name : night.footprint(job).required) {
      // The cluster does not list a table that the user may read only through a view.
      if (!existsFor(job, name) && !night.isBelowView(name)) {
        throw new ObstacleException(
            "%s needs %s, which does not exist".formatted(title(job), name));
      }
    }
    if (external.writersFor(job).noneMatch(this::isSent) && external.hasUnreadableInput(job)) {
      throw new ObstacleException(title(job) + " needs files that are gone or cannot be read");
    }
    if (!isNamedByLine(job) && external.mayHaveLostFile(job, this::isSent)) {
      throw new ObstacleException(
          "%s seems to have read files that are gone, or too many are new to tell; bring them back, or add --rerun %s if their rows may go"
              .formatted(title(job), night.job(job).origin()));
    }
  }

  /** Messages name a job so. A plain {@code --rerun TABLE} is no answer to one. */
  private boolean isNamedByLine(int job) {
    return request.forced().stream()
        .anyMatch(it -> it.matches(".*:\\d+") && night.job(job).isAt(it));
  }

  private void requireCatalogsAsInItsTurn(int job) throws ObstacleException {
    Optional<String> changed = new CatalogReaderRule(night, job, this::runs).changedLater();
    if (changed.isPresent() && !forced.contains(job)) {
      throw new ObstacleException(
          "%s would see in system tables what a later job has done to %s; if it may, add --rerun %s"
              .formatted(title(job), changed.get(), night.job(job).origin()));
    }
  }

  private void requirePreparedInputs(int job) throws ObstacleException {
    if (isNamedByLine(job) || !night.job(job).isWrite()) {
      return;
    }
    Optional<String> other =
        new PreparedInputRule(night, job, this::runs, request.followsChanges()).objection();
    if (other.isPresent()) {
      throw new ObstacleException(
          "%s would read %s; give all the night's files, or see that this input is right and add --rerun %s"
              .formatted(title(job), other.get(), night.job(job).origin()));
    }
  }

  /** The writes whose rows the job must not read: those of later nights, and its own. */
  List<Change> writesToAvoid(int job) throws SQLException {
    List<Change> writes = new ArrayList<>();
    if (!isNamedByLine(job) && night.job(job).isWrite()) {
      writes.addAll(laterNights(job).writesToAvoid());
    }
    for (String name : night.footprint(job).reads) {
      ledger.standingWrites(name).stream()
          .filter(it -> it.changesContents() && replacesItself(job, it))
          .forEach(writes::add);
    }
    return writes;
  }

  private LaterNightsRule laterNights(int job) {
    return new LaterNightsRule(night, external, job, this::isSent, request.laterNights());
  }

  private void requireNoLaterRows(int job) throws ObstacleException, SQLException {
    List<Change> later = writesToAvoid(job);
    Sight sight = probe.sightOf(job, later);
    if (sight == Sight.BLIND || (sight == Sight.UNKNOWN && !mayLeaveTableEmpty(job))) {
      return;
    }
    Change seen =
        later.stream()
            .filter(it -> it.effect().touched().isEmpty())
            .findFirst()
            .orElse(later.getFirst());
    if (seen.isOwn()) {
      throw new ObstacleException(describeLeftover(job, seen.name(), Optional.of(seen)));
    }
    throw new ObstacleException(
        "%s would read %s, which another night has written after this one's turn, and nothing shows that it leaves out those rows; if it does or need not, add --rerun %s"
            .formatted(
                title(job), seen.name().replace(JobReceipt.EXPORT, ""), night.job(job).origin()));
  }

  /** Whether rows would be gone if the cluster refused the job in its turn. */
  private boolean mayLeaveTableEmpty(int job) {
    return laterNights(job).withReaders().stream()
        .anyMatch(
            reader ->
                night.footprint(reader).writes.keySet().stream()
                    .flatMap(
                        name ->
                            night
                                .writersBefore(reader, name)
                                .filter(
                                    it ->
                                        runs(it)
                                            && effectOf(it, name).discards()
                                            && ledger.exists(name)))
                    .findAny()
                    .isPresent());
  }

  /** Takes along the job that starts an object afresh, if that has what the job must not find. */
  private void checkContents(int job, String name) throws ObstacleException {
    JobFootprint own = night.footprint(job);
    WriteEffect effect = effectOf(job, name);
    boolean isStillAltered =
        effect.altersDefinition()
            && writesSinceCreation(name)
                .anyMatch(it -> it.changesContents() && night.jobOf(it).equals(Optional.of(job)));
    var alteration = new AlterationRule(night, job, name);
    boolean altersAgain =
        night.isDone(job)
            && effect.altersDefinition()
            && night.makerOf(job, name, it -> it.has(WriteExtent.OBJECT)).isEmpty()
            && alteration.isRepeatable();
    if (altersAgain) {
      alteration.undoers().forEach(undoer -> add(undoer, title(job) + " adds again what it drops"));
      if (effect.isOnly(WriteExtent.DEFINITION)) {
        return;
      }
    }
    boolean needsNewObject = wouldBeSkipped(job, name) || (isStillAltered && !altersAgain);
    if (!needsNewObject && !effect.accumulates() && !own.reads.contains(name)) {
      return;
    }
    Optional<Integer> maker =
        needsNewObject
            ? night.makerOf(job, name, it -> it.has(WriteExtent.OBJECT))
            : night.makerOf(job, name);
    List<Change> inTheWay =
        ledger.standingWrites(name).stream().filter(it -> isUnwanted(job, effect, it)).toList();
    Optional<Change> unwanted =
        inTheWay.stream()
            .findFirst()
            .or(
                () ->
                    night
                        .orphanOfMovedTable()
                        .filter(_ -> effect.accumulates() && !night.isDone(job)));
    boolean isTaken =
        maker.flatMap(night::receipt).isPresent()
            && night.wasTakenByAnotherNight(name, Long.MAX_VALUE);
    if (needsNewObject || isTaken || unwanted.isPresent()) {
      takeAlong(
          maker
              .or(() -> dropperOf(inTheWay, job, name).filter(_ -> !needsNewObject))
              .orElseThrow(() -> new ObstacleException(describeLeftover(job, name, unwanted))),
          job);
    }
  }

  /** An earlier job that drops or replaces all the subpartitions which some writes have changed. */
  private Optional<Integer> dropperOf(List<Change> writes, int job, String name) {
    return night
        .writersBefore(job, name)
        .filter(
            it ->
                !writes.isEmpty()
                    && writes.stream()
                        .allMatch(
                            write -> night.footprint(it).effectOn(name).covers(write.effect())))
        .findFirst();
  }

  /** Whether the job replaces all that it, or its earlier spelling, has written. */
  private boolean replacesItself(int job, Change standing) {
    return standing.effect().covers(standing.effect())
        && night.makerOf(job, standing.name()).isEmpty()
        && (night.jobOf(standing).equals(Optional.of(job))
            || (night.isWithdrawn(standing)
                && !night.isDone(job)
                && standing.effect().isOnly(WriteExtent.SUBPARTITION)
                && effectOf(job, standing.name()).isOnly(WriteExtent.SUBPARTITION)));
  }

  /** The correction of a load must not leave the earlier rows in another subpartition. */
  private void checkMovedLoad(int job, String name) throws ObstacleException {
    if (!effectOf(job, name).isOnly(WriteExtent.SUBPARTITION)
        || ledger.history().latest(night.job(job)).isPresent()) {
      return;
    }
    Optional<Change> left =
        ledger.standingWrites(name).stream()
            .filter(it -> night.isWithdrawn(it) && it.changesContents())
            .filter(
                it ->
                    it.effect().has(WriteExtent.APPEND)
                        || (it.effect().has(WriteExtent.SUBPARTITION)
                            && !night.replacesSubpartitionsOf(it)))
            .findFirst();
    if (left.isPresent()) {
      undo(
          left.get(),
          job,
          night.makerOf(job, name),
          "left rows that may be in other subpartitions of " + name + "; remove them");
    }
  }

  /**
   * Emptying a table does not undo an ALTER TABLE, which may change the rows that are loaded again.
   */
  private void checkWithdrawnAlteration(int job, String name) throws ObstacleException {
    WriteEffect effect = effectOf(job, name);
    if (effect.has(WriteExtent.OBJECT)
        || !(effect.has(WriteExtent.ALL_ROWS) || effect.has(WriteExtent.SUBPARTITION))) {
      return;
    }
    long ranAt =
        night.receipt(job).map(it -> it.writes().get(name)).map(NightReceipt.Write::at).orElse(0L);
    Optional<Change> left =
        writesSinceCreation(name)
            .filter(
                it ->
                    night.isWithdrawn(it)
                        && it.changesContents()
                        && it.effect().altersDefinition()
                        && it.at() > ranAt)
            .findFirst();
    if (left.isPresent()) {
      undo(
          left.get(),
          job,
          night.makerOf(job, name, it -> it.has(WriteExtent.OBJECT)),
          "altered " + name + "; put that back");
    }
  }

  /** An IF NOT EXISTS must not pass over a table that the night has made by another definition. */
  private void checkFormerDefinition(int job, String name) throws ObstacleException {
    if (!passesOver(job, name)) {
      return;
    }
    boolean isOutdated =
        writesSinceCreation(name)
            .filter(it -> it.changesContents() && it.write().before().equals(JobReceipt.ABSENT))
            .anyMatch(
                it ->
                    night.isWithdrawn(it)
                        ? !night.isDone(job)
                        : night.jobOf(it).equals(Optional.of(job)) && hasOtherTemplate(job, name));
    if (!isOutdated) {
      return;
    }
    Optional<Integer> maker = night.makerOf(job, name, it -> it.has(WriteExtent.OBJECT));
    if (maker.isEmpty() && !forced.contains(job)) {
      throw new ObstacleException(describeFormerDefinition(job, name));
    }
    maker.ifPresent(it -> takeAlong(it, job));
  }

  private boolean passesOver(int job, String name) {
    return night.footprint(job).effectOn(name).has(WriteExtent.IF_MISSING)
        && !effectOf(job, name).has(WriteExtent.OBJECT)
        && !ObjectNames.isSchema(name)
        && !name.startsWith(JobReceipt.OUTSIDE);
  }

  private String describeFormerDefinition(int job, String name) {
    return "%1$s would keep %2$s, which this night has made by an earlier definition; alter it if that differs, and add --rerun %3$s to keep its rows; to replace them, also add --rerun FILE:LINE for the job that removes them"
        .formatted(title(job), name, night.job(job).origin());
  }

  /** What is left to check when it is the job's turn. */
  List<KeptColumns> keptColumnsOf(int job) {
    List<KeptColumns> kept = new ArrayList<>();
    Map<String, NightReceipt.Template> seen =
        night.receipt(job).map(NightReceipt::templates).orElse(Map.of());
    for (String name : night.footprint(job).writes.keySet()) {
      if (!forced.contains(job) && passesOver(job, name) && night.keepsWhatItMade(job, name)) {
        Maps.filterKeys(seen, templatesOf(job, name).toList()::contains)
            .forEach(
                (template, look) ->
                    kept.add(new KeptColumns(template, look, describeFormerDefinition(job, name))));
      }
    }
    return kept;
  }

  private Stream<String> templatesOf(int job, String name) {
    return night.footprint(job).statements.stream()
        .filter(it -> it.changes().contains(name))
        .flatMap(it -> StatementExtents.templatesOf(it).stream());
  }

  /** No receipt shows the columns of a table that the job's own transaction makes of others. */
  private boolean hasOtherTemplate(int job, String name) {
    var triggers = new RerunTriggers(night, external, probe, true);
    return templatesOf(job, name)
        .anyMatch(
            template ->
                night
                        .receipt(job)
                        .flatMap(it -> triggers.changeOfTemplate(job, template, it))
                        .isPresent()
                    || (night.footprint(job).leaves.containsKey(template)
                        && night.footprint(job).statements.stream()
                            .anyMatch(
                                it -> it.changes().contains(template) && !it.reads().isEmpty()))
                    || night
                        .writersBefore(job, template)
                        .filter(writer -> !night.isDone(writer))
                        .map(writer -> effectOf(writer, template))
                        .anyMatch(it -> it.has(WriteExtent.OBJECT) || it.altersDefinition()));
  }

  /** No receipt tells whether an IF NOT EXISTS has made its Iceberg table, or has found it. */
  private void checkFormerIcebergTable(int job, String name) throws ObstacleException {
    if (name.startsWith(JobReceipt.OUTSIDE)
        && night.footprint(job).effectOn(name).has(WriteExtent.IF_MISSING)
        && (night.isDone(job) || ledger.ownWrites(name).stream().anyMatch(night::isWithdrawn))
        && !forced.contains(job)) {
      throw new ObstacleException(
          "%s would keep %s as it is; if this night has made it, drop it in its catalog, and add --rerun %s"
              .formatted(title(job), name, night.job(job).origin()));
    }
  }

  /** A receipt does not name a plain index, and shows it as a write that changes nothing. */
  private void checkFormerIndex(int job, String name) throws ObstacleException {
    if (night.isDone(job)
        || effectOf(job, name).has(WriteExtent.OBJECT)
        || night.footprint(job).statements.stream()
            .noneMatch(
                it ->
                    it.changes().contains(name) && StatementEffect.indexNamedBy(it).isPresent())) {
      return;
    }
    Optional<Change> left =
        writesSinceCreation(name)
            .filter(it -> night.isWithdrawn(it) && it.effect().keepsContents())
            .findFirst();
    if (left.isPresent()) {
      undo(
          left.get(),
          job,
          night.makerOf(job, name, it -> it.has(WriteExtent.OBJECT)),
          "perhaps left an index on " + name + "; if so, drop it");
    }
  }

  /**
   * Has a maker undo a withdrawn write. Without one, the user must, and then says so by --rerun.
   */
  private void undo(Change left, int job, Optional<Integer> maker, String advice)
      throws ObstacleException {
    if (maker.isEmpty() && !forced.contains(job)) {
      throw new ObstacleException(
          "job %d of this night, which is no longer in its files, has %s, and add --rerun %s"
              .formatted(left.receipt().orElseThrow().job(), advice, night.job(job).origin()));
    }
    maker.ifPresent(it -> takeAlong(it, job));
  }

  /** Whether an IF NOT EXISTS would leave out rows that a first run stores, and that are used. */
  private boolean wouldBeSkipped(int job, String name) {
    JobFootprint own = night.footprint(job);
    return own.effectOn(name).isOnly(WriteExtent.IF_MISSING)
        && effectOf(job, name).keepsContents()
        && night.job(job).createsFromQuery()
        && (own.leaves.containsKey(name)
            || ledger.ownWrites(name).stream()
                .anyMatch(
                    it ->
                        it.changesContents()
                            && it.write().before().equals(JobReceipt.ABSENT)
                            && (night.isWithdrawn(it)
                                ? !night.isDone(job)
                                : night.jobOf(it).equals(Optional.of(job)))))
        && night
            .usersAfter(job, name)
            .limit(1)
            .map(night::footprint)
            .noneMatch(
                next ->
                    night.isDone(job)
                        && next.effectOn(name).resets()
                        && !next.reads.contains(name));
  }

  private Stream<Change> writesSinceCreation(String name) {
    return ledger.standingWrites(name, Long.MAX_VALUE, it -> it.has(WriteExtent.OBJECT)).stream();
  }

  private boolean isUnwanted(int job, WriteEffect effect, Change standing) {
    String name = standing.name();
    boolean reads = night.footprint(job).reads.contains(name) && !readsOnlySameColumns(job, name);
    if (!standing.changesContents() && !standing.effect().resets()) {
      return false;
    }
    if (replacesItself(job, standing)
        && (!reads || probe.sightOf(job, List.of(standing)) != Sight.MAY_SEE)) {
      return false;
    }
    Optional<Integer> writer = night.jobOf(standing);
    if (writer.isPresent()) {
      return writer.get() == job
          || (writer.get() > job && (reads || effect.disturbs(standing.effect())));
    }
    // A job that has left the files may be an earlier spelling of this one, or of a later one.
    return (effect.accumulates()
            && (standing.effect().accumulates() || (!night.isDone(job) && hasLoaded(standing))))
        || (reads
            && !effect.accumulates()
            && night
                .usersAfter(job - 1, name)
                .anyMatch(
                    it ->
                        !night.isDone(it)
                            && !night.footprint(it).effectOn(name).given(true).keepsContents()
                            && !night.footprint(it).drops.containsKey(name)));
  }

  private boolean readsOnlySameColumns(int job, String name) {
    return night
            .receipt(job)
            .filter(it -> !it.reads().containsKey(name))
            .map(it -> it.templates().get(name))
            .filter(seen -> ledger.stateOf(JobReceipt.COLUMNS + name).endsWith(seen.columns()))
            .isPresent()
        && night.footprint(job).statements.stream()
            .allMatch(it -> it instanceof SqlStatement.CreateTable || it.reads().isEmpty())
        && !night.footprint(job).writes.containsKey(name);
  }

  /** A table that another command's file has only created is there to be filled. */
  private boolean hasLoaded(Change orphan) {
    return !orphan.effect().isOnly(WriteExtent.ALL_ROWS)
        && (night.isWithdrawn(orphan) || !orphan.effect().isOnly(WriteExtent.OBJECT));
  }

  private String describeLeftover(int job, String name, Optional<Change> leftover) {
    Optional<NightReceipt> orphan = leftover.filter(night::isOrphan).flatMap(Change::receipt);
    if (orphan.isPresent()) {
      return "%s may repeat what job %d of this night, which is no longer in its files, did to %s; if it is other work, run it under another --night"
          .formatted(title(job), orphan.get().job(), name);
    }
    return night.footprint(job).writes.containsKey(name)
        ? title(job)
            + " would append or change rows twice, since no earlier job of the night makes its table anew"
        : "%s read %s, which this night has changed since".formatted(title(job), name);
  }

  /** What a second DROP ... CASCADE would take with it, and the first did not. */
  private Set<String> carriedOffBy(int job) {
    JobFootprint own = night.footprint(job);
    Set<String> carried = new TreeSet<>();
    if (night.isDone(job) || replacesOrphan(job)) {
      Traverser.<String>forGraph(night::presentDependentsOf)
          .breadthFirst(Maps.filterValues(own.drops, cascades -> cascades).keySet())
          .forEach(carried::add);
    }
    carried.removeIf(name -> own.writes.containsKey(name) || !existsFor(job, name));
    return carried;
  }

  private void checkDiscard(int job, String name) throws ObstacleException {
    if (isNamedByLine(job) || night.makerOf(job, name).filter(this::isSent).isPresent()) {
      return;
    }
    WriteEffect effect =
        night.footprint(job).writes.containsKey(name)
            ? effectOf(job, name)
            : WriteEffect.of(WriteExtent.OBJECT);
    Optional<String> lost = discards.objection(job, name, effect);
    if (lost.isPresent()) {
      throw new ObstacleException(
          "%s would replace %s; if it may, add --rerun %s"
              .formatted(title(job), lost.get(), night.job(job).origin()));
    }
  }

  private void takeAlong(int maker, int needer) {
    add(maker, title(needer) + " needs its table made anew");
  }

  private String title(int job) {
    return night.job(job).title();
  }
}
