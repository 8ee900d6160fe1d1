#ifndef MOESERVE_STORAGE_POSTGRES_PARAMETERS_H_
#define MOESERVE_STORAGE_POSTGRES_PARAMETERS_H_

#include <cstdint>
#include <functional>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

namespace moeserve::postgres {

// A bytea value. Strings are sent as text, which must be UTF-8 without NUL, so
// client input is always sent as Bytes.
struct Bytes {
  std::string data;
};

// The parameters of one statement, in PostgreSQL's binary format.
class Parameters {
 public:
  struct Parameter {
    uint32_t type_oid = 0;
    std::optional<std::string> data;  // Absent for NULL.
  };

  template <typename Value>
  Parameters& Add(const Value& value) {
    parameters_.push_back({GetType(value).oid, Encode(value)});
    return *this;
  }

  // Adds an array with `get_element(row)` for each of `rows`.
  template <typename Rows, typename Projection = std::identity>
  Parameters& AddArray(const Rows& rows, Projection get_element = {}) {
    using Element = std::decay_t<
        std::invoke_result_t<Projection, decltype(*std::ranges::begin(rows))>>;
    const Type type = GetType(Element());
    std::string data = EncodeArrayHeader(type.oid, std::ranges::size(rows));
    for (const auto& row : rows) {
      AppendElement(Encode(std::invoke(get_element, row)), data);
    }
    parameters_.push_back({type.array_oid, std::move(data)});
    return *this;
  }

  const std::vector<Parameter>& values() const { return parameters_; }

 private:
  // Built-in type OIDs are fixed; see pg_type.dat in the PostgreSQL source.
  struct Type {
    uint32_t oid;
    uint32_t array_oid;
  };

  static Type GetType(bool /*value*/) { return {16, 1000}; }
  static Type GetType(const Bytes& /*value*/) { return {17, 1001}; }
  static Type GetType(int64_t /*value*/) { return {20, 1016}; }
  static Type GetType(int32_t /*value*/) { return {23, 1007}; }
  static Type GetType(std::string_view /*value*/) { return {25, 1009}; }
  static Type GetType(double /*value*/) { return {701, 1022}; }
  template <typename Value>
  static Type GetType(const std::optional<Value>& /*value*/) {
    return GetType(Value());
  }

  static std::string Encode(bool value);
  static std::string Encode(const Bytes& value) { return value.data; }
  static std::string Encode(int64_t value);
  static std::string Encode(int32_t value);
  static std::string Encode(std::string_view value);
  static std::string Encode(double value);
  template <typename Value>
  static std::optional<std::string> Encode(const std::optional<Value>& value) {
    if (!value.has_value()) return std::nullopt;
    return Encode(*value);
  }

  static std::string EncodeArrayHeader(uint32_t element_oid, size_t size);
  static void AppendElement(const std::optional<std::string>& element,
                            std::string& array);

  std::vector<Parameter> parameters_;
};

}  // namespace moeserve::postgres

#endif  // MOESERVE_STORAGE_POSTGRES_PARAMETERS_H_
