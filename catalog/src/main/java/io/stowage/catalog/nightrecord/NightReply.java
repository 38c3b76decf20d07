package io.stowage.catalog.nightrecord;

import java.util.List;
import java.util.Optional;

/** The answer to a {@link NightCall}. */
public sealed interface NightReply {
  NightReply DONE = new Verdict(true);

  record Verdict(boolean yes) implements NightReply {}

  record Nights(List<Night> nights) implements NightReply {}

  record Steps(List<NightStep> steps) implements NightReply {}

  record Script(Optional<String> text) implements NightReply {}

  /** The writes to a name, oldest first, and the state that they have left. */
  record NameTimeline(String name, String state, List<NameWrite> writes) {}

  record Timelines(List<NameTimeline> timelines) implements NightReply {}

  /**
   * The write counts as carried, and the caller must insert its rows: those by which one version of
   * the table exceeds another.
   */
  record RowsToCarry(long write, long before, long after) implements NightReply {}

  record Misfits(List<String> tables) implements NightReply {}

  record CarryRefused(long write) implements NightReply {}
}
