package io.stowage.coordinator.tiling;

import io.stowage.model.stage.Piece;
import io.stowage.model.stage.Source;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a leaf reads in one slot. Pieces go by position, since a lost one is made again elsewhere.
 */
public sealed interface Feed {
  record Files(String table, List<DataFile> files) implements Feed {}

  /** Pieces that must be on the task's worker. */
  record Local(int held, List<Integer> pieces) implements Feed {}

  /** Pieces that are fetched if they are not. */
  record Aligned(int held, List<Integer> pieces) implements Feed {}

  /** The task's share of every piece. */
  record Senders(int held) implements Feed {}

  /** The task's share of these pieces, on the way to or from {@link Relays}. */
  record Shares(int held, List<Integer> pieces, boolean inTransit) implements Feed {}

  record Stretch(int index, int count) implements Feed {}

  /** The only workers that can read this; empty if any can. */
  default Optional<Set<WorkerId>> confinement(Whereabouts whereabouts) {
    return switch (this) {
      case Files files -> common(files.files().stream().map(whereabouts::holders));
      case Local local ->
          common(
              local.pieces().stream()
                  .map(i -> List.of(whereabouts.pieces(local.held()).get(i).worker())));
      case Aligned _, Senders _, Shares _, Stretch _ -> Optional.empty();
    };
  }

  /** The only workers that can read all of these; empty if any can. */
  static Optional<Set<WorkerId>> confinement(Collection<Feed> feeds, Whereabouts whereabouts) {
    return common(feeds.stream().flatMap(feed -> feed.confinement(whereabouts).stream()));
  }

  /** Whether no one worker can read all of these. */
  static boolean areApart(Collection<Feed> feeds, Whereabouts whereabouts) {
    return confinement(feeds, whereabouts).filter(Set::isEmpty).isPresent();
  }

  default Source source(Whereabouts whereabouts) {
    return switch (this) {
      case Files files -> new Source.Files(files.files());
      case Local(int held, List<Integer> pieces) ->
          new Source.Pieces(pieces.stream().map(whereabouts.pieces(held)::get).toList());
      case Aligned(int held, List<Integer> pieces) ->
          new Source.Pieces(pieces.stream().map(whereabouts.pieces(held)::get).toList());
      case Senders _ -> Source.Senders.OF_STAGE;
      case Shares(int held, List<Integer> pieces, boolean inTransit) ->
          new Source.Senders(
              Optional.of(
                  pieces.stream().map(whereabouts.pieces(held)::get).map(Piece::asSender).toList()),
              inTransit);
      case Stretch(int index, int count) -> new Source.Stretch(index, count);
    };
  }

  private static Optional<Set<WorkerId>> common(Stream<? extends Collection<WorkerId>> sets) {
    return sets.<Set<WorkerId>>map(LinkedHashSet::new)
        .reduce(
            (common, next) -> {
              common.retainAll(next);
              return common;
            });
  }
}
