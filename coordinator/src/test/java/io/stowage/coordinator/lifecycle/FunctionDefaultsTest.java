package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FunctionDefaultsTest extends InMemoryClusterTestBase {
  @Test
  void aDefaultThatCallsAUsersFunctionIsRefusedWithTheReason() {
    client.run("CREATE FUNCTION one(x int DEFAULT abs(-1)) RETURNS int RETURN x");

    assertThat(client.run("SELECT one()")).isEqualTo("1");
    assertThat(client.error("CREATE FUNCTION f(x int DEFAULT one()) RETURNS int RETURN x"))
        .startsWith("42883")
        .contains("in function f", "a parameter's DEFAULT can use only built-in functions");
  }
}
