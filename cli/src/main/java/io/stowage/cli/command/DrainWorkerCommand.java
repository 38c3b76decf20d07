package io.stowage.cli.command;

import io.stowage.cli.maintenance.WorkerDrain;
import io.stowage.model.table.WorkerId;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stowage drain}, which moves a worker's files to the other workers. */
@Command(
    name = "drain",
    description = {
      "Moves a worker's files to the others while jobs run, and returns when it may be stopped.",
      "The drain goes on if this command is interrupted, and outlasts restarts."
    })
public final class DrainWorkerCommand extends CliSubcommand {
  @Mixin CatalogBackupRestoreCommand.CatalogAddressOptions members;

  @Parameters(paramLabel = "WORKER", description = "Its name, as in system.nodes.")
  String worker;

  @Option(names = "--undo", description = "Let it take work and files again.")
  boolean undo;

  @Override
  public Integer call() throws IOException {
    members.withCatalog(catalog -> run(new WorkerDrain(catalog, new WorkerId(worker))));
    return OK;
  }

  private void run(WorkerDrain drain) {
    if (undo) {
      drain.undo();
      out().printf("%s takes work and files again.%n", worker);
    } else {
      drain.begin();
      drain.await(progress -> out().printf("%s%n", progress));
      if (drain.catalog().topology().serves(drain.worker()) && !drain.tryConfirmEmptied()) {
        out()
            .printf(
                "Its disks may still have rows. Once it is stopped, wipe them and drain it again.%n");
      }
      out().printf("%s holds nothing that is needed, and may be stopped.%n", worker);
    }
  }
}
