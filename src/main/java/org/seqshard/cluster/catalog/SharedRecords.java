package org.seqshard.cluster.catalog;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.AbstractParser;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import org.seqshard.wire.CatalogImage;
import org.seqshard.wire.SampleRecord;

/**
 * Keeps one copy of each record, and of each attribute's name and value, in the heap, however many
 * samples, versions and states have it. A start has several states, and room for about one.
 */
public final class SharedRecords {
  private static final Interner<SampleRecord> RECORDS = Interners.newWeakInterner();

  private SharedRecords() {}

  /** An equal record that takes no more heap than it must. */
  public static SampleRecord of(SampleRecord record) {
    return intern(toBuilder(record).build());
  }

  /** For a record whose texts are shared already. */
  static SampleRecord intern(SampleRecord record) {
    return RECORDS.intern(record);
  }

  static SampleRecord.Builder toBuilder(SampleRecord record) {
    var builder = record.toBuilder().clearAttributes();
    record.getAttributesMap().forEach((k, v) -> builder.putAttributes(k.intern(), v.intern()));
    return builder;
  }

  /** Shares each record as it is read. Protobuf's own parser would first copy them all. */
  public static <T extends Message> Parser<T> parser(T type) {
    return new AbstractParser<>() {
      @Override
      @SuppressWarnings("unchecked") // A message's builder makes its own type.
      public T parsePartialFrom(CodedInputStream in, ExtensionRegistryLite none)
          throws InvalidProtocolBufferException {
        try {
          return (T) read(in, type.newBuilderForType());
        } catch (InvalidProtocolBufferException e) {
          throw e;
        } catch (IOException e) {
          throw new InvalidProtocolBufferException(e);
        }
      }
    };
  }

  private static Message read(CodedInputStream in, Message.Builder message) throws IOException {
    var rest = UnknownFieldSet.newBuilder();
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      FieldDescriptor field =
          message.getDescriptorForType().findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      Object type =
          field != null && field.getType() == FieldDescriptor.Type.MESSAGE
              ? field.getMessageType()
              : null;
      if (SampleRecord.getDescriptor().equals(type)) {
        message.addRepeatedField(field, of(SampleRecord.parseFrom(in.readBytes())));
      } else if (CatalogImage.getDescriptor().equals(type)) {
        int outer = in.pushLimit(in.readRawVarint32());
        message.setField(field, read(in, CatalogImage.newBuilder()));
        in.popLimit(outer);
      } else if (!rest.mergeFieldFrom(tag, in)) {
        break;
      }
    }
    return message.mergeFrom(rest.build().toByteString()).build();
  }
}
