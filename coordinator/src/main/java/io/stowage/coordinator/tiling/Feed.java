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
 * What one leaf of a stage reads in one task assignment. Task outputs are identified by their
 * position in their stage, because a lost one is recomputed on another worker.
 */
public sealed interface Feed {
  record Files(String table, List<DataFile> files, Source.Stretch stretch) implements Feed {}

  /** Task outputs that must be on the reading task's own worker. */
  record Local(int held, List<Integer> pieces) implements Feed {}

  /** Task outputs that are fetched if they are on another worker. */
  record Aligned(int held, List<Integer> pieces) implements Feed {}

  /** The task's shuffle partition of every output of the sending stage. */
  record Senders(int held) implements Feed {}

  /**
   * The task's shuffle partition of these outputs, on the way to or from a relay (see {@link
   * Relays}).
   */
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
   * The workers that can read all of these inputs, or an empty Optional if any worker can. It
   * starts from the item with the fewest holders, since a replicated file is on all workers.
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

  /** Whether no single worker can read all of these inputs. */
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

  /** The holders of each file or task output that must be read where it is. */
  private Stream<List<WorkerId>> places(Whereabouts whereabouts) {
    return switch (this) {
      case Files files -> files.files().stream().map(DataFile::holders);
      case Local(int held, List<Integer> pieces) ->
          pieces.stream().map(i -> List.of(whereabouts.pieces(held).get(i).worker()));
      case Aligned _, Senders _, Shares _, Stretch _ -> Stream.empty();
    };
  }
}
