package io.stowage.gateway.jobapi;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.engine.EncodedResultRows;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.OptionalLong;

/** Reads and writes the JSON that openapi.json describes. */
final class JobApiJson {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /** JSON may spell a letter with six, and the text is copied once. */
  private static final long BYTES_PER_LETTER = 12;

  /** What a column's description has beside its name, in the same measure. */
  private static final int COLUMN_LETTERS = 10;

  private JobApiJson() {}

  static JsonNode parse(String body) {
    try {
      return MAPPER.readTree(body);
    } catch (IOException _) {
      // The parser's message would quote the body, which may hold a password.
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE, "the request's body is not valid JSON");
    }
  }

  static byte[] token(String token) {
    return bytes(MAPPER.createObjectNode().put("token", token));
  }

  static byte[] error(StowageException error) {
    return bytes(withError(MAPPER.createObjectNode(), error));
  }

  /** The memory that {@link #job} may need for a result's columns. All else is short. */
  static long bytesToDescribe(HttpJobState state) {
    return state instanceof HttpJobState.Ready(ResultRowStream rows)
        ? rows.fields().stream()
            .mapToLong(field -> BYTES_PER_LETTER * (COLUMN_LETTERS + field.name().length()))
            .sum()
        : 0;
  }

  static byte[] job(String handle, HttpJobState state, OptionalLong id) {
    ObjectNode job = MAPPER.createObjectNode().put("handle", handle);
    id.ifPresent(known -> job.put("id", known));
    return bytes(
        switch (state) {
          case HttpJobState.Running _ -> job.put("state", "running");
          case HttpJobState.Ready(ResultRowStream rows) -> {
            ArrayNode columns = job.put("state", "ready").putArray("columns");
            rows.fields()
                .forEach(
                    field ->
                        columns
                            .addObject()
                            .put("name", field.name())
                            .put("type", field.type().toString()));
            yield job;
          }
          case HttpJobState.Done(CommandTag tag) ->
              job.put("state", "done").put("tag", tag.toString());
          case HttpJobState.Failed(StowageException error) ->
              withError(job.put("state", stateAfter(error.state())), error);
        });
  }

  /**
   * Values stay in PostgreSQL's text form, because JSON's numbers cannot hold every BIGINT, DECIMAL
   * or DOUBLE.
   */
  static byte[] page(List<EncodedResultRows> batches, int columns, boolean last) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = MAPPER.createGenerator(bytes)) {
      json.writeStartObject();
      json.writeBooleanField("last", last);
      json.writeArrayFieldStart("rows");
      for (EncodedResultRows batch : batches) {
        writeRows(batch, columns, json);
      }
      json.writeEndArray();
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static void writeRows(EncodedResultRows batch, int columns, JsonGenerator json)
      throws IOException {
    byte[] values = batch.values().shared();
    int at = 0;
    for (int row = 0; row < batch.rows(); row++) {
      json.writeStartArray();
      for (int column = 0; column < columns; column++) {
        int length = EncodedResultRows.lengthAt(values, at);
        at += Integer.BYTES;
        if (length == EncodedResultRows.NULL_LENGTH) {
          json.writeNull();
        } else {
          json.writeUTF8String(values, at, length);
          at += length;
        }
      }
      json.writeEndArray();
    }
  }

  private static String stateAfter(SqlState error) {
    return switch (error) {
      case QUERY_CANCELED -> "cancelled";
      case CONNECTION_FAILURE,
          PROTOCOL_VIOLATION,
          ADMIN_SHUTDOWN,
          CANNOT_CONNECT_NOW,
          STATEMENT_COMPLETION_UNKNOWN ->
          "unknown";
      default -> "failed";
    };
  }

  private static ObjectNode withError(ObjectNode object, StowageException error) {
    object.putObject("error").put("code", error.state().code()).put("message", error.getMessage());
    return object;
  }

  private static byte[] bytes(JsonNode json) {
    return json.toString().getBytes(UTF_8);
  }
}
