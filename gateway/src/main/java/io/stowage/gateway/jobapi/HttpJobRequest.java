package io.stowage.gateway.jobapi;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.bind.ParameterValue;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * What a client submits.
 *
 * @param settings as for SET, with the job's key first, so that it is known if another is refused
 */
record HttpJobRequest(String sql, List<ParameterValue> parameters, Map<String, String> settings) {
  private static final String JOB_KEY = "job_key";

  static HttpJobRequest of(JsonNode body) {
    require(body.path("sql").isTextual(), "needs the statement's text in \"sql\"");
    List<ParameterValue> parameters = new ArrayList<>();
    SequencedMap<String, String> settings = new LinkedHashMap<>();
    List<String> keys = new ArrayList<>();
    Optional<String> readOnly = Optional.empty();
    for (Map.Entry<String, JsonNode> property : body.properties()) {
      JsonNode value = property.getValue();
      switch (property.getKey()) {
        case "sql" -> {}
        case "key" -> {
          require(!text(value).isEmpty(), "has an empty \"key\"");
          keys.add(text(value));
        }
        case "parameters" -> {
          require(value.isArray(), "needs an array in \"parameters\"");
          value.forEach(
              each ->
                  parameters.add(
                      new ParameterValue.Untyped(
                          each.isNull() ? Optional.empty() : Optional.of(text(each)))));
        }
        case "settings" -> {
          require(value.isObject(), "needs an object in \"settings\"");
          for (Map.Entry<String, JsonNode> setting : value.properties()) {
            if (setting.getKey().equalsIgnoreCase(JOB_KEY)) {
              keys.add(text(setting.getValue()));
            } else if (setting.getKey().equalsIgnoreCase("transaction_read_only")) {
              readOnly = Optional.of(text(setting.getValue()));
            } else {
              settings.put(setting.getKey(), text(setting.getValue()));
            }
          }
        }
        // A misspelled "key" that was ignored could make a job run twice.
        default -> throw invalid("has the unknown property \"%s\"".formatted(property.getKey()));
      }
    }
    require(keys.size() <= 1, "gives its key twice; leave \"job_key\" out of its \"settings\"");
    keys.forEach(key -> settings.putFirst(JOB_KEY, key));
    // The job's transaction begins only after its settings have been made.
    readOnly.ifPresent(mode -> settings.putLast("default_transaction_read_only", mode));
    return new HttpJobRequest(text(body.path("sql")), parameters, settings);
  }

  Optional<String> key() {
    return Optional.ofNullable(settings.get(JOB_KEY));
  }

  /** JSON can spell a NUL or half of a surrogate pair, which a SQL client cannot send. */
  private static String text(JsonNode value) {
    require(value.isTextual(), "must give its key, parameters and settings as strings");
    String text = value.asText();
    require(
        text.indexOf(0) < 0 && UTF_8.newEncoder().canEncode(text),
        "has a string with a NUL or with invalid Unicode");
    return text;
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw invalid(problem);
    }
  }

  private static StowageException invalid(String problem) {
    return new StowageException(
        SqlState.INVALID_PARAMETER_VALUE,
        "the request %s; see /api/openapi.json".formatted(problem));
  }
}
