package io.stowage.coordinator.membership;

import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerState;
import io.stowage.protocol.link.CordonState;
import io.stowage.protocol.link.WorkerHealth;
import io.stowage.protocol.link.WorkerSpeed;
import io.stowage.protocol.rpc.RpcTransport.KnockAnswer;
import java.util.Optional;

/**
 * A worker's health in the words that users see.
 *
 * @param cause present unless it is quick
 */
public record WorkerCondition(String label, Optional<String> cause, double speed) {
  /** {@code port} is what it has said since the worker's last heartbeat, if it has been asked. */
  static WorkerCondition of(
      RegisteredWorker worker, WorkerHealth health, Optional<KnockAnswer> port) {
    double speed = health.speed().relative();
    Optional<String> silence =
        port.map(WorkerCondition::describe).or(() -> Optional.of("its heartbeats are missing"));
    boolean isDead = worker.state() == WorkerState.DEAD;
    if (health.cordon() == CordonState.Kind.STOPPING) {
      return new WorkerCondition(
          isDead ? "dead" : "stopping", Optional.of("it was told to stop"), speed);
    } else if (isDead || health.silent()) {
      return new WorkerCondition(isDead ? "dead" : "silent", silence, speed);
    } else if (health.isCordoned()) {
      return new WorkerCondition("cordoned", Optional.of("an operator has cordoned it"), speed);
    } else if (health.avoided()) {
      return new WorkerCondition("avoided", Optional.of("jobs have failed to use it"), speed);
    }
    return new WorkerCondition(
        health.speed().isSlow() ? "slow" : "quick",
        health.speed().slowness().map(WorkerSpeed.Cause::description),
        speed);
  }

  private static String describe(KnockAnswer port) {
    return switch (port) {
      case ACCEPTED -> "its process is paused";
      case REFUSED -> "its process has ended";
      case NONE -> "its machine does not answer";
    };
  }
}
