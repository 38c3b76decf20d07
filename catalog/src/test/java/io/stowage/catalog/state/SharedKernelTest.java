package io.stowage.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SharedKernelTest {
  private final ReplayCheckingCatalog catalog = new ReplayCheckingCatalog();

  /** Registers a worker whose host has its name, and returns the machine that it counts as. */
  private String machineOf(String worker, String kernel) {
    var spec =
        new WorkerSpec(
            new WorkerId(worker),
            NodeAddress.loopback(1),
            worker,
            "",
            1,
            1,
            SoftwareRelease.CURRENT,
            kernel);
    return catalog
        .call(new MembershipCatalogCommand.RegisterWorker(spec, UUID.randomUUID().toString()))
        .spec()
        .machine();
  }

  @Test
  void containersOnOneKernelAreOneMachineAlsoAfterARestartOrAReboot() {
    assertThat(machineOf("b", "boot 1")).isEqualTo("b");
    assertThat(machineOf("a", "boot 1")).isEqualTo("b");
    assertThat(machineOf("c", "another host")).isEqualTo("c");
    assertThat(machineOf("a", "boot 1")).isEqualTo("b");
    assertThat(machineOf("a", "boot 2")).isEqualTo("a");
    assertThat(machineOf("b", "boot 2")).isEqualTo("a");
  }

  @Test
  void machinesThatAnOperatorHasNamedKeepTheirNames() {
    assertThat(machineOf("a", "")).isEqualTo("a");
    assertThat(machineOf("b", "")).isEqualTo("b");
  }
}
