#include "controller/message_json.h"

#include <boost/json.hpp>
#include <cmath>

namespace moeserve {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// JSON has no infinity and no NaN.
boost::json::value ConvertNumber(double number) {
  return std::isfinite(number) ? boost::json::value(number) : nullptr;
}

boost::json::value ConvertMessage(const Message& message);

// `index` is ignored unless `field` is repeated.
boost::json::value ConvertField(const Message& message,
                                const FieldDescriptor* field, int index) {
  const auto& reflection = *message.GetReflection();
#define GET_FIELD(Type)                                                       \
  (field->is_repeated() ? reflection.GetRepeated##Type(message, field, index) \
                        : reflection.Get##Type(message, field))
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32:
      return GET_FIELD(Int32);
    case FieldDescriptor::CPPTYPE_INT64:
      return GET_FIELD(Int64);
    case FieldDescriptor::CPPTYPE_UINT32:
      return GET_FIELD(UInt32);
    case FieldDescriptor::CPPTYPE_UINT64:
      return GET_FIELD(UInt64);
    case FieldDescriptor::CPPTYPE_BOOL:
      return GET_FIELD(Bool);
    case FieldDescriptor::CPPTYPE_ENUM:
      return GET_FIELD(EnumValue);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return ConvertNumber(GET_FIELD(Float));
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return ConvertNumber(GET_FIELD(Double));
    case FieldDescriptor::CPPTYPE_STRING:
      return boost::json::string(GET_FIELD(String));
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return ConvertMessage(GET_FIELD(Message));
  }
#undef GET_FIELD
  return nullptr;
}

boost::json::value ConvertMessage(const Message& message) {
  boost::json::object object;
  const auto& reflection = *message.GetReflection();
  const auto& descriptor = *message.GetDescriptor();
  for (int number = 0; number < descriptor.field_count(); ++number) {
    const FieldDescriptor* field = descriptor.field(number);
    if (field->is_repeated()) {
      boost::json::array& array = object[field->name()].emplace_array();
      const int size = reflection.FieldSize(message, field);
      for (int index = 0; index < size; ++index) {
        array.push_back(ConvertField(message, field, index));
      }
    } else if (field->containing_oneof() == nullptr ||
               reflection.HasField(message, field)) {
      object[field->name()] = ConvertField(message, field, 0);
    }
  }
  return object;
}

}  // namespace

std::string FormatMessageJson(const Message& message) {
  return boost::json::serialize(ConvertMessage(message));
}

}  // namespace moeserve
