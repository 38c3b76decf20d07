package io.stowage.cli.night;

import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * For a job that sets a comment, a retention or a layout. The last setting holds, but none changes
 * the object's state, so only the {@link SendingLabel} tells what a job has set.
 */
record AttributeRule(RecordedNight night, int job) {
  static List<String> digestsOf(ScriptJob job) {
    return job.statements().stream()
        .flatMap(statement -> attributeOf(statement).stream())
        .map(ExternalInputs::digestOf)
        .distinct()
        .toList();
  }

  private static Optional<String> attributeOf(SqlStatement statement) {
    return switch (statement) {
      case SqlStatement.ChangeSchema(_, SchemaCommand.SetComment set) ->
          Optional.of(
              "comment %s %s"
                  .formatted(ObjectNames.localName(set.name()), set.column().orElse("")));
      case SqlStatement.ChangeSchema(_, SchemaCommand.SetRetention set) ->
          Optional.of("retention " + ObjectNames.localName(set.name()));
      case SqlStatement.SetLayout set ->
          Optional.of("layout " + ObjectNames.localName(set.table()));
      default -> Optional.empty();
    };
  }

  /** The later jobs that set one of the same attributes. */
  Stream<Integer> laterSetters() {
    List<String> own = digestsOf(night.job(job));
    return own.isEmpty()
        ? Stream.empty()
        : night.footprint(job).writes.keySet().stream()
            .flatMap(name -> night.usersAfter(job, name))
            .filter(later -> !Collections.disjoint(own, digestsOf(night.job(later))));
  }

  /**
   * Whether a withdrawn statement has replaced a value that the files mean to last. One that a
   * later job replaces is not set again: a short retention would remove history.
   */
  boolean isOverridden(NightReceipt receipt) {
    List<String> lasting = new ArrayList<>(digestsOf(night.job(job)));
    laterSetters().forEach(later -> lasting.removeAll(digestsOf(night.job(later))));
    return receipt.writes().keySet().stream()
        .flatMap(name -> night.ledger().ownWrites(name).stream())
        .filter(night::isWithdrawn)
        .flatMap(it -> it.receipt().stream())
        .anyMatch(
            it ->
                it.job() > receipt.job()
                    && !Collections.disjoint(lasting, it.label().attributes()));
  }
}
