package org.seqshard.formats.output;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.Heading;
import org.seqshard.common.columns.RowBatch;

/** {@code {"columns": [{"name": …, "type": …}], "rows": [[…]], "row_count": n}}. */
final class JsonWriter implements BatchWriter {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().disable(StreamWriteFeature.AUTO_CLOSE_TARGET).build();

  private final JsonGenerator json;

  JsonWriter(List<Heading> headings, OutputStream out) throws IOException {
    json = FACTORY.createGenerator(out);
    json.writeStartObject();
    json.writeArrayFieldStart("columns");
    for (Heading heading : headings) {
      json.writeStartObject();
      json.writeStringField("name", heading.name());
      json.writeStringField("type", heading.type().name().toLowerCase(Locale.ROOT));
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeArrayFieldStart("rows");
  }

  @Override
  public void write(RowBatch batch) throws IOException {
    for (int row = 0; row < batch.rows(); row++) {
      json.writeStartArray();
      for (Column column : batch.columns()) {
        writeValue(column.get(row));
      }
      json.writeEndArray();
    }
  }

  private void writeValue(@Nullable Object value) throws IOException {
    switch (value) {
      case null -> json.writeNull();
      case Long integer -> json.writeNumber(integer);
      case Double real -> json.writeNumber(real);
      case Boolean truth -> json.writeBoolean(truth);
      case List<?> list -> {
        json.writeStartArray();
        for (Object element : list) {
          writeValue(element);
        }
        json.writeEndArray();
      }
      case Map<?, ?> map -> {
        json.writeStartObject();
        for (Map.Entry<?, ?> pair : new TreeMap<Object, Object>(map).entrySet()) {
          json.writeFieldName(pair.getKey().toString());
          writeValue(pair.getValue());
        }
        json.writeEndObject();
      }
      default -> json.writeString(value.toString());
    }
  }

  @Override
  public void finish(long rows) throws IOException {
    json.writeEndArray();
    json.writeNumberField("row_count", rows);
    json.writeEndObject();
    json.writeRaw('\n');
    json.close();
  }
}
