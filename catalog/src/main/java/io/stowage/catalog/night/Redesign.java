package io.stowage.catalog.night;

import com.google.common.collect.Sets;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import java.util.List;
import java.util.Set;

/**
 * The latest change to a part of a table's design. Those leave the rows as they are, and so have no
 * place in its timeline.
 *
 * @param at beyond the positions of the writes before it, and below those of the later ones
 */
record Redesign(String table, DesignPart part, StepId author, long at) {
  /** The kinds of parts. */
  enum PartKind {
    LAYOUT,
    SECOND_LAYOUT,
    INDEX
  }

  /** The name is empty for the table's own layout. */
  record DesignPart(PartKind kind, String name) {}

  /** Those that a user's change is about to make, drop or replace. */
  static List<DesignPart> partsOf(TableChange change, Table table) {
    return switch (change) {
      case TableChange.Rewrite _ -> List.of(new DesignPart(PartKind.LAYOUT, ""));
      case TableChange.BuildLayout build when !build.automatic() ->
          List.of(new DesignPart(PartKind.SECOND_LAYOUT, build.name()));
      case TableChange.DropLayout(String name) ->
          List.of(new DesignPart(PartKind.SECOND_LAYOUT, name));
      case TableChange.AlterFields alter when alter.changesOnlyPlainIndexesOf(table) ->
          Sets.symmetricDifference(Set.copyOf(table.constraints()), Set.copyOf(alter.constraints()))
              .stream()
              .map(TableConstraint::name)
              .distinct()
              .sorted()
              .map(name -> new DesignPart(PartKind.INDEX, name))
              .toList();
      default -> List.of();
    };
  }

  Redesign placedAt(long other) {
    return new Redesign(table, part, author, other);
  }
}
