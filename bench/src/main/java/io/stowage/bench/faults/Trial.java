package io.stowage.bench.faults;

import io.stowage.bench.faults.client.Audit;
import io.stowage.bench.faults.client.Clients;
import io.stowage.bench.faults.client.Traffic;
import io.stowage.bench.faults.history.Event;
import io.stowage.bench.faults.history.History;
import io.stowage.bench.faults.history.Recorder;
import io.stowage.bench.faults.inject.Rig;
import io.stowage.bench.reference.Scratch;
import java.io.IOException;
import java.nio.file.Path;

/**
 * One run of a fault test: a local cluster that holds the freight tables, and the clients that
 * record its behaviour.
 */
record Trial(Rig rig, Clients clients, Traffic traffic, Audit audit) {
  /** What happens between loading the tables and reading them all back. */
  interface Plot {
    void play(Trial trial) throws IOException, InterruptedException;
  }

  /**
   * Runs the scenario and returns the recorded history. If the run broke off, the history says why
   * and has no end event.
   */
  static History run(Setting setting, Shape shape, String mode, Event.Leeway leeway, Plot plot)
      throws IOException, InterruptedException {
    return run(setting, shape, shape.launcher, mode, leeway, plot);
  }

  /** As above, on a cluster that is first started by this {@code launcher}. */
  static History run(
      Setting setting, Shape shape, Path launcher, String mode, Event.Leeway leeway, Plot plot)
      throws IOException, InterruptedException {
    try (Recorder recorder = setting.recorder(mode + " on " + shape, leeway)) {
      try (Scratch scratch = Scratch.in(setting.scratch);
          Rig rig = new Rig(launcher, scratch.folder(), recorder)) {
        Clients clients = new Clients(rig.start(shape.upOptions()), recorder);
        try (Traffic traffic = new Traffic(clients, setting.freight(), setting.seed);
            Audit audit = new Audit(clients)) {
          traffic.load();
          plot.play(new Trial(rig, clients, traffic, audit));
          rig.awaitAllUp();
          traffic.finish();
          audit.recordJobs();
          rig.recordDiskUse(audit);
          recorder.add(new Event.End());
        }
      } catch (IOException e) {
        recorder.mishap("the run broke off: " + e.getMessage());
      }
      return History.read(recorder.folder());
    }
  }
}
