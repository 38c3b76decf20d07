package io.stowage.gateway.login;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ScramAuthenticatorTest {
  @Test
  void aNonceHasNothingThatAClientCouldTakeForAnAttribute() {
    assertThat(Stream.generate(ScramAuthenticator::nonce).limit(1000))
        .doesNotHaveDuplicates()
        .allMatch(nonce -> nonce.matches("[^=,]{24}"));
  }
}
