package io.stowage.bench.contest;

import io.stowage.bench.night.Report;
import io.stowage.bench.workload.Slate;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Compares systems in rounds. In each round every system runs the same new jobs while the others
 * are idle. The order rotates from round to round, so that no system always follows the same other
 * one.
 */
public record Contest(List<Entry> entries, Program program) {
  /** Supplies each round's jobs, and the description that its report carries. */
  public interface Program {
    Slate slate(String prefix, long seed);

    Report.Setup setup(Contestant contestant, long seed);
  }

  public Standings run(int rounds, long seed)
      throws SQLException, IOException, InterruptedException {
    SplittableRandom seeds = new SplittableRandom(seed);
    List<Round> played = new ArrayList<>();
    for (int number = 1; number <= rounds; number++) {
      played.add(play(number, seeds.nextInt(Integer.MAX_VALUE)));
    }
    return Standings.of(entries.stream().map(Entry::contestant).toList(), played);
  }

  private Round play(int number, long seed) throws SQLException, IOException, InterruptedException {
    Slate slate = program.slate("round" + number + "_", seed);
    List<Entry> order = new ArrayList<>(entries);
    Collections.rotate(order, 1 - number);
    Map<Contestant, Round.Turn> turns = new EnumMap<>(Contestant.class);
    for (Entry entry : order) {
      ProcessorTime time = new ProcessorTime(entry, entries);
      Report report = entry.run(program.setup(entry.contestant(), seed), slate, time);
      if (report.cluster() != null) {
        entry.night().progress().accept("Round " + number + ": " + report.cluster().summary());
      }
      entry.night().progress().accept("Round " + number + ": " + report.summary());
      turns.put(
          entry.contestant(), new Round.Turn(time.ownSeconds(), time.othersSeconds(), report));
    }
    return new Round(number, seed, turns);
  }
}
