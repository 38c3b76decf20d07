package io.stowage.catalog.night;

import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.catalog.nightrecord.StepLabel;
import io.stowage.catalog.schema.AttributeEditor;
import io.stowage.catalog.schema.Namespace;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.table.Table;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Enters into the record of nights what a job changes beside rows and columns. */
public record AttributeRecorder(NightStore store, Namespace names, JobRecord job) {
  /** Call it just before the command, and run what it returns if that has succeeded. */
  public Runnable prepareFor(SchemaCommand command) {
    if (command instanceof SchemaCommand.CommitTransaction && transaction() != 0) {
      long transaction = transaction();
      return () -> store.noteCommitted(transaction, names.objects().sequence());
    }
    return prepareFor(editor -> editor.targetsOf(command));
  }

  /** Likewise. */
  public Runnable prepareFor(AccessCommand command) {
    return prepareFor(editor -> editor.targetsOf(command));
  }

  private Runnable prepareFor(Function<AttributeEditor, List<AttributeEditor.Target>> targetsOf) {
    Optional<StepId> id = step().filter(_ -> names.objects().mendsCarefully());
    return id.flatMap(store::step)
        .<Runnable>map(
            step -> {
              List<AttributeEditor.Target> targets = targetsOf.apply(new AttributeEditor(names));
              return () ->
                  new NightAttributes(store, names, job.submission().principal())
                      .noteSet(id.orElseThrow().night(), step, targets);
            })
        .orElse(() -> {});
  }

  /** For a change that is sure to be made. What the system has done, it can do again. */
  void noteRedesign(String name, TableChange change, Table table) {
    if (names.objects().mendsCarefully()
        && !job.submission().principal().equals(UserIdentity.SYSTEM)
        && store.isWatchedBy(transaction(), name)) {
      StepId author = step().orElse(StepId.NOBODY);
      for (Redesign.DesignPart part : Redesign.partsOf(change, table)) {
        long at = store.lastWrite(name).map(write -> write.at() + 1).orElse(0L);
        store.put(transaction(), new Redesign(name, part, author, at));
      }
    }
  }

  private Optional<StepId> step() {
    return StepLabel.of(job.submission())
        .map(StepLabel::step)
        .filter(id -> store.isNightOf(job.submission().principal(), id.night()));
  }

  private long transaction() {
    return names.transaction().isPresent() ? names.scope().transaction() : 0;
  }
}
