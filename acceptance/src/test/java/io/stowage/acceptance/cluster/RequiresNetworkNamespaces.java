package io.stowage.acceptance.cluster;

import io.stowage.bench.faults.inject.LinuxNamespaceSandbox;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Skips tests that shape or filter packets where that is not possible, unless CI is set. */
final class RequiresNetworkNamespaces implements ExecutionCondition {
  @Override
  public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
    return Boolean.parseBoolean(System.getenv("CI")) || LinuxNamespaceSandbox.isPossible()
        ? ConditionEvaluationResult.enabled("network namespaces can be made, or must be")
        : ConditionEvaluationResult.disabled("this needs root, unshare, iproute2 and nftables");
  }
}
