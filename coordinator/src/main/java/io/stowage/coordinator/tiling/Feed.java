package io.stowage.coordinator.tiling;

import io.stowage.model.stage.Piece;
import io.stowage.model.stage.Source;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a leaf reads in one slot. Pieces go by position, since a lost one is made again elsewhere.
 */
public sealed interface Feed {
  record Files(String table, List<DataFile> files, Source.Stretch stretch) implements Feed {}

  /** Pieces that must be on the task's worker. */
  record Local(int held, List<Integer> pieces) implements Feed {}

  /** Pieces that are fetched if they are not. */
  record Aligned(int held, List<Integer> pieces) implements Feed {}

  /** The task's share of every piece. */
  record Senders(int held) implements Feed {}

  /** The task's share of these pieces, on the way to or from {@link Relays}. */
  record Shares(int held, List<Integer> pieces, boolean inTransit) implements Feed {}

  record Stretch(int index, int count) implements Feed {}

  default boolean isReadableOn(WorkerId worker, Whereabouts whereabouts) {
    return switch (this) {
      case Files files -> files.files().stream().allMatch(file -> whereabouts.holds(worker, file));
      case Local _ -> places(whereabouts).allMatch(place -> place.contains(worker));
      case Aligned _, Senders _, Shares _, Stretch _ -> true;
    };
  }

  /**
   * The only workers that can read all of these; empty if any can. It starts from whatever is in
   * the fewest places, since a replicated file is in all.
   */
  static Optional<List<WorkerId>> confinement(Collection<Feed> feeds, Whereabouts whereabouts) {
    return feeds.stream()
        .flatMap(feed -> feed.places(whereabouts))
        .min(Comparator.comparingInt(List::size))
        .map(
            fewest ->
                fewest.stream()
                    .filter(worker -> areReadableOn(worker, feeds, whereabouts))
                    .toList());
  }

  static boolean areReadableOn(WorkerId worker, Collection<Feed> feeds, Whereabouts whereabouts) {
    return feeds.stream().allMatch(feed -> feed.isReadableOn(worker, whereabouts));
  }

  /** Whether no one worker can read all of these. */
  static boolean areApart(Collection<Feed> feeds, Whereabouts whereabouts) {
    return confinement(feeds, whereabouts).filter(List::isEmpty).isPresent();
  }

  default Source source(Whereabouts whereabouts) {
    return switch (this) {
      case Files files -> new Source.Files(files.files(), files.stretch());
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

  /** For each thing that must be read where it is, the workers that were given it. */
  private Stream<List<WorkerId>> places(Whereabouts whereabouts) {
    return switch (this) {
      case Files files -> files.files().stream().map(DataFile::holders);
      case Local(int held, List<Integer> pieces) ->
          pieces.stream().map(i -> List.of(whereabouts.pieces(held).get(i).worker()));
      case Aligned _, Senders _, Shares _, Stretch _ -> Stream.empty();
    };
  }
}
