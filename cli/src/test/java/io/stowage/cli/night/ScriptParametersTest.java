package io.stowage.cli.night;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ScriptParametersTest {
  @Test
  void fillsEachPlaceholderOnceAndLeavesOtherDollarsAlone() {
    assertThat(
            ScriptParameters.fill(
                "a.sql",
                "t_${DAY} '${NOTE}' $1 $$x$$ '{1}' ${DAY}",
                Map.of("DAY", "7", "NOTE", "$0 ${DAY}")))
        .isEqualTo("t_7 '$0 ${DAY}' $1 $$x$$ '{1}' 7");
  }

  @Test
  void aPlaceholderWithoutAValueIsAnError() {
    assertThatThrownBy(() -> ScriptParameters.fill("a.sql", "SELECT '${DYA}'", Map.of("DAY", "7")))
        .hasMessageContainingAll("a.sql", "--param DYA=");
  }
}
