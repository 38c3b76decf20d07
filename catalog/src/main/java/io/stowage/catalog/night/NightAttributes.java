package io.stowage.catalog.night;

import io.stowage.catalog.access.TableGrant;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.catalog.schema.AttributeEditor;
import io.stowage.catalog.schema.Namespace;
import io.stowage.model.access.UserIdentity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Gives grants, comments and retentions the values that they would have if a night's present files
 * had run the first time, and others had done what they did afterwards.
 *
 * <pre>
 * first run           then an admin    the mend runs     bo may read
 * GRANT ... TO bo     REVOKE           the same GRANT    no, since that is not what the night left
 * GRANT ... TO bo                      GRANT ... TO cy   no, since the step has been corrected
 * REVOKE ... FROM bo                   REVOKE ... cy     as before the night
 * </pre>
 */
record NightAttributes(NightStore store, Namespace names, UserIdentity user) {
  /** Call it within the command that has just set these attributes for a step. */
  void noteSet(long night, NightStep step, List<AttributeEditor.Target> targets) {
    boolean mayCorrect = step.result().isEmpty() && step.plan().lastRun() > 1;
    for (AttributeEditor.Target target : targets) {
      Optional<String> value = editor().valueOf(target.name(), target.attribute());
      // A grant on all tables of a schema mostly finds them granted.
      if (!target.isImplied() || mayCorrect || !value.equals(target.found())) {
        noteSet(night, step, target, value);
      }
    }
    if (mayCorrect) {
      Set<String> seen = new HashSet<>();
      for (AttributeEditor.Target target : targets) {
        if (seen.add(target.name()) && isOwnCopy(target.name())) {
          undo(night, target.name(), it -> it.attribute().kind() == target.attribute().kind());
        }
      }
    }
  }

  private void noteSet(
      long night, NightStep step, AttributeEditor.Target target, Optional<String> value) {
    long object = names.idOf(target.name());
    Optional<AttributeRecord> old =
        store.attribute(transaction(), night, object, target.attribute());
    if (old.isEmpty() && target.isImplied() && value.equals(target.found())) {
      return;
    }
    // Without a record, the step's first run has set nothing, or an earlier release has run it.
    boolean isOthers =
        old.map(
                it ->
                    !it.left().equals(target.found())
                        && (step.result().isPresent() || hasWithdrawnStep(it)))
            .orElseGet(() -> isReplayedOnSameObject(night, step, target.name()));
    List<AttributeRecord.Setting> settings =
        new ArrayList<>(old.map(AttributeRecord::settings).orElse(List.of()));
    settings.removeIf(it -> it.step() == step.id());
    settings.add(new AttributeRecord.Setting(step.id(), value));
    settle(
        target.name(),
        new AttributeRecord(
            night,
            object,
            target.attribute(),
            old.map(AttributeRecord::original).orElse(target.found()),
            old.map(AttributeRecord::left).orElse(value),
            settings),
        Optional.of(target.found()).filter(_ -> isOthers),
        target.grant());
  }

  private boolean isReplayedOnSameObject(long night, NightStep step, String name) {
    long id = names.idOf(name);
    return transaction() != 0
        && names.objects().directory().hasKey(StorageKeys.of(0, id))
        && step.result()
            .filter(
                result ->
                    store
                        .writes(name, 0)
                        .noneMatch(
                            write ->
                                write.step().night() == night
                                    && write.author().doneAt() > result.doneAt()
                                    && NameWrite.idIn(write.before()) != id))
            .isPresent();
  }

  /** Takes back what a corrected step has set on an object whose rows a branch has put back. */
  void undo(StepId step, String name) {
    if (names.has(name) && isWithdrawn(step.night(), step.step())) {
      undo(
          step.night(),
          name,
          record -> record.settings().stream().anyMatch(it -> it.step() == step.step()));
    }
  }

  private void undo(long night, String name, Predicate<AttributeRecord> which) {
    for (AttributeRecord record : store.attributes(transaction(), night, names.idOf(name))) {
      if (which.test(record) && hasWithdrawnStep(record) && editor().maySet(user, name)) {
        Optional<String> now = editor().valueOf(name, record.attribute());
        settle(
            name,
            record,
            Optional.of(now).filter(it -> !it.equals(record.left())),
            Optional.empty());
      }
    }
  }

  /** The attribute gets somebody else's value, or else that of the last step which is left. */
  private void settle(
      String name,
      AttributeRecord record,
      Optional<Optional<String>> othersValue,
      Optional<TableGrant> former) {
    long night = record.night();
    List<AttributeRecord.Setting> settings =
        record.settings().stream()
            .filter(it -> !isWithdrawn(night, it.step()))
            .sorted(Comparator.comparingInt(it -> positionOf(night, it.step())))
            .toList();
    Optional<String> wanted = settings.isEmpty() ? record.original() : settings.getLast().value();
    editor().set(name, record.attribute(), othersValue.orElse(wanted), former);
    store.put(
        transaction(),
        new AttributeRecord(
            night,
            record.object(),
            record.attribute(),
            record.original(),
            othersValue.isPresent() ? record.left() : wanted,
            settings));
  }

  private boolean hasWithdrawnStep(AttributeRecord record) {
    return record.settings().stream().anyMatch(it -> isWithdrawn(record.night(), it.step()));
  }

  private boolean isWithdrawn(long night, long step) {
    return store.isWithdrawn(new StepId(night, step));
  }

  /** A step that the present run does not list comes first. */
  private int positionOf(long night, long step) {
    long run = store.night(night).orElseThrow().run();
    return store
        .step(new StepId(night, step))
        .map(NightStep::plan)
        .filter(plan -> plan.lastRun() == run)
        .map(NightStep.StepPlan::position)
        .orElse(-1);
  }

  private boolean isOwnCopy(String name) {
    return names.transaction().stream().allMatch(open -> open.names().contains(name));
  }

  private long transaction() {
    return names.transaction().isPresent() ? names.scope().transaction() : 0;
  }

  private AttributeEditor editor() {
    return new AttributeEditor(names);
  }
}
