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
 * Rounds in which every entry runs the same new jobs while the others stand by. Who goes first
 * moves on each round, so that no one always follows the same rival.
 */
public record Contest(List<Entry> entries, Program program) {
  /** What is to be run, and what to call it. */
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
