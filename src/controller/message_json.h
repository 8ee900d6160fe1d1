#ifndef MOESERVE_CONTROLLER_MESSAGE_JSON_H_
#define MOESERVE_CONTROLLER_MESSAGE_JSON_H_

#include <google/protobuf/message.h>

#include <string>

namespace moeserve {

// Writes `message` with its declared field names and all scalar fields. Unlike
// protobuf's own writer, it writes 64-bit integers as numbers.
std::string FormatMessageJson(const google::protobuf::Message& message);

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_MESSAGE_JSON_H_
