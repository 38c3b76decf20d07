package io.stowage.coordinator.tiling;

import io.stowage.catalog.placement.Topology;
import io.stowage.model.stage.Piece;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.WorkerId;
import java.util.List;

/** Where an attempt's inputs are just now. */
public interface Whereabouts {
  Topology topology();

  Manifest manifest(String table);

  /** Whether a worker serves, and has not failed this attempt. */
  boolean isUsable(WorkerId worker);

  /** Whether a worker is usable, and has a sound copy. */
  boolean holds(WorkerId worker, DataFile file);

  /** The pieces of a finished stage, one for each of its slots. */
  List<Piece> pieces(int held);
}
