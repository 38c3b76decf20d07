package io.stowage.catalog.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class UnseenSubpartitionsTest {
  private final SetMultimap<String, String> values = HashMultimap.create();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DATE '%1$tF'",
        "TIMESTAMP '%1$tF 00:00:00'",
        "TIMESTAMPTZ '%1$tF 05:00:00+00'",
        "'%1$tF'",
        "'%1$tY%1$tm%1$td'",
        "'%1$tY/%1$tm/%1$td'",
        "%1$tY%1$tm%1$td"
      })
  void theDaysOfAYearAreShort(String form) {
    LocalDate.of(2027, 1, 1)
        .datesUntil(LocalDate.of(2028, 1, 1))
        .forEach(day -> values.put("loads", form.formatted(day)));

    assertThat(sent().text()).hasSizeLessThan(400);
    assertThat(sent().valuesOf("loads")).containsExactlyInAnyOrderElementsOf(values.get("loads"));
  }

  @Test
  void anyValuesOfAnyTablesArriveAsTheyAre() {
    values.putAll("t", List.of("-2", "-1", "0", "1", "9", "10", "NULL", "9223372036854775807"));
    values.putAll("!t=|,", List.of("'a,b|c;d:1!t=$1'", "'09'", "'10'", "'2027-02-30'", "''"));

    for (String table : List.of("t", "!t=|,", "other")) {
      assertThat(sent().valuesOf(table)).containsExactlyInAnyOrderElementsOf(values.get(table));
    }
  }

  private UnseenSubpartitions sent() {
    var request = new ReceiptRequest(List.of("*"), UnseenSubpartitions.of(values), "label", "a|b");
    assertThat(ReceiptRequest.parse(request.toString())).contains(request);
    return request.unseen();
  }
}
