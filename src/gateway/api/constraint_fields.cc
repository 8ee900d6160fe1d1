#include "gateway/api/constraint_fields.h"

#include <algorithm>
#include <deque>
#include <utility>

#include "absl/strings/ascii.h"
#include "base/status_macros.h"
#include "boost/json.hpp"
#include "fmt/format.h"
#include "gateway/api/error.h"
#include "model/grammar/json_literal.h"

namespace moeserve {
namespace {

namespace json = boost::json;

// The event loop repeats `value`, with any ignored members, in each response.
absl::Status CheckEchoedSize(std::string_view name, const json::value& value) {
  constexpr size_t kMaxSize = kMaxSchemaTextSize + (64 << 10);
  const size_t size = json::serialize(value).size();
  if (size <= kMaxSize) return absl::OkStatus();
  return MakeParameterError(
      name, fmt::format("{} must have at most {} bytes as JSON; got {}", name,
                        kMaxSize, size));
}

class ConstraintReader {
 public:
  explicit ConstraintReader(const ResponseOptions& options)
      : options_(options) {}

  absl::Status ReadFormat(FieldReader& fields) {
    const char* name = options_.is_responses_api ? "text" : "response_format";
    const json::value* value = fields.Find(name);
    if (value == nullptr) return absl::OkStatus();
    ASSIGN_OR_RETURN(FieldReader format, FieldReader::Open(*value, name));
    if (options_.is_responses_api) {
      value = format.Find("format");
      RETURN_IF_ERROR(format.RejectUnsupportedFields());
      if (value == nullptr) return absl::OkStatus();
      ASSIGN_OR_RETURN(format, FieldReader::Open(*value, "text.format"));
    }
    ASSIGN_OR_RETURN(const std::string_view type, format.RequireString("type"));
    if (type == "json_object") {
      static const auto& any_object = *new json::value{{"type", "object"}};
      result_.specification.content = {name, &any_object};
    } else if (type == "json_schema") {
      RETURN_IF_ERROR(ReadJsonSchema(format));
    } else if (type != "text") {
      return MakeValueError(format.GetPath("type"),
                            R"("text", "json_object" or "json_schema")",
                            json::string(type));
    }
    if (type != "text" && options_.is_responses_api) {
      RETURN_IF_ERROR(CheckEchoedSize("text.format", *value));
      echo_["text"].emplace_object()["format"] = *value;
    }
    return format.RejectUnsupportedFields();
  }

  absl::Status ReadTools(FieldReader& fields) {
    const json::value* tools = fields.Find("tools");
    if (tools != nullptr && !tools->is_array())
      return MakeValueError("tools", "an array", *tools);
    const json::value* choice = fields.Find("tool_choice");
    // Tools that cannot be called are not shown to the model.
    if (choice != nullptr && *choice == "none") return absl::OkStatus();
    if (tools == nullptr || tools->get_array().empty()) {
      if (choice == nullptr || *choice == "auto") return absl::OkStatus();
      return MakeValueError("tool_choice", R"("none" or "auto" without tools)",
                            *choice);
    }
    if (!options_.is_chat) {
      return MakeParameterError("tools", "tools require messages, not a prompt",
                                "unsupported_parameter");
    }
    if (tools->get_array().size() > kMaxToolCount) {
      return MakeParameterError(
          "tools", fmt::format("tools must have at most {} entries; got {}",
                               kMaxToolCount, tools->get_array().size()));
    }
    for (const json::value& tool : tools->get_array())
      RETURN_IF_ERROR(ReadTool(tool));
    ASSIGN_OR_RETURN(result_.specification.allows_parallel_calls,
                     fields.ReadBool("parallel_tool_calls", true));
    if (choice != nullptr && options_.is_responses_api)
      RETURN_IF_ERROR(CheckEchoedSize("tool_choice", *choice));
    echo_["tools"] = std::move(echoed_tools_);
    echo_["tool_choice"] = choice == nullptr ? "auto" : *choice;
    echo_["parallel_tool_calls"] = result_.specification.allows_parallel_calls;
    return choice == nullptr ? absl::OkStatus() : ReadToolChoice(*choice);
  }

  ConstraintFields TakeResult() {
    if (options_.is_responses_api && !echo_.empty())
      result_.echoed_fields = json::serialize(echo_);
    return std::move(result_);
  }

 private:
  // Chat nests the other fields of a typed object in a member that is named
  // after the type. The Responses API does not, and gets `object` itself.
  absl::StatusOr<FieldReader*> OpenDetails(FieldReader& object,
                                           const char* type) {
    if (options_.is_responses_api) return &object;
    ASSIGN_OR_RETURN(const json::value* value, object.Require(type));
    ASSIGN_OR_RETURN(FieldReader details,
                     FieldReader::Open(*value, object.GetPath(type)));
    return &nested_readers_.emplace_back(std::move(details));
  }

  absl::StatusOr<FieldReader*> OpenFunction(FieldReader& object) {
    ASSIGN_OR_RETURN(const json::value* type, object.Require("type"));
    if (*type == "function") return OpenDetails(object, "function");
    return MakeValueError(object.GetPath("type"), R"("function")", *type);
  }

  absl::StatusOr<SchemaParameter> ReadSchema(FieldReader& details,
                                             const char* name,
                                             const json::value& schema) {
    SchemaParameter parameter{details.GetPath(name), &schema};
    ASSIGN_OR_RETURN(parameter.is_strict, details.ReadBool("strict", false));
    schema_text_size_ += json::serialize(schema).size();
    if (schema_text_size_ <= kMaxSchemaTextSize) return parameter;
    return MakeParameterError(
        parameter.path,
        fmt::format("{}: the schemas exceed the limit of {} bytes per request",
                    parameter.path, kMaxSchemaTextSize),
        "invalid_json_schema");
  }

  absl::Status ReadJsonSchema(FieldReader& format) {
    ASSIGN_OR_RETURN(FieldReader * details, OpenDetails(format, "json_schema"));
    ASSIGN_OR_RETURN(const json::value* schema, details->Require("schema"));
    ASSIGN_OR_RETURN(result_.specification.content,
                     ReadSchema(*details, "schema", *schema));
    details->Find("description");
    return details->RejectUnsupportedFields();
  }

  absl::Status ReadTool(const json::value& value) {
    std::vector<CallableTool>& tools = result_.specification.tools;
    ASSIGN_OR_RETURN(
        FieldReader tool,
        FieldReader::Open(value, fmt::format("tools[{}]", tools.size())));
    ASSIGN_OR_RETURN(FieldReader * function, OpenFunction(tool));
    ASSIGN_OR_RETURN(const std::string_view name,
                     function->RequireString("name"));
    const auto is_name_character = [](char character) {
      return absl::ascii_isalnum(character) || character == '_' ||
             character == '-' || character == '.' || character == ':';
    };
    if (name.empty() || name.size() > kMaxToolNameSize ||
        !std::ranges::all_of(name, is_name_character) ||
        std::ranges::count(tools, name, &CallableTool::name) > 0) {
      return MakeValueError(
          function->GetPath("name"),
          fmt::format("unique, and 1 to {} letters, digits or _-.: characters",
                      kMaxToolNameSize),
          json::string(name));
    }
    json::object description = {{"name", json::string(name)}};
    for (const char* key : {"description", "parameters"}) {
      if (const json::value* member = function->Find(key))
        description[key] = *member;
    }
    static const auto& no_parameters =
        *new json::value(json::object{{"additionalProperties", false}});
    const json::value* schema = function->Find("parameters");
    if (schema == nullptr || *schema == json::object()) schema = &no_parameters;
    ASSIGN_OR_RETURN(SchemaParameter parameters,
                     ReadSchema(*function, "parameters", *schema));
    result_.tool_descriptions.push_back(FormatJsonLiteral(
        json::object{{"type", "function"}, {"function", description}},
        /*has_spaces=*/true));
    description["type"] = "function";
    description["strict"] = parameters.is_strict;
    description.emplace("parameters", nullptr);
    echoed_tools_.push_back(std::move(description));
    tools.push_back({std::string(name), std::move(parameters)});
    RETURN_IF_ERROR(function->RejectUnsupportedFields());
    return tool.RejectUnsupportedFields();
  }

  absl::Status ReadMode(const json::value& mode, std::string_view path,
                        std::string_view expectation) {
    result_.specification.requires_call = mode == "required";
    return mode == "required" || mode == "auto"
               ? absl::OkStatus()
               : MakeValueError(path, expectation, mode);
  }

  absl::Status ReadToolChoice(const json::value& value) {
    if (!value.is_object()) {
      return ReadMode(value, "tool_choice",
                      R"("none", "auto", "required" or an object)");
    }
    OutputSpecification& specification = result_.specification;
    FieldReader choice(value.get_object(), "tool_choice");
    std::vector<std::string_view> names;
    const json::value* type = choice.Find("type");
    if (type != nullptr && *type == "allowed_tools") {
      ASSIGN_OR_RETURN(names, ReadAllowedTools(choice));
    } else {
      ASSIGN_OR_RETURN(names.emplace_back(), ReadToolName(choice));
      specification.requires_call = true;
      specification.allows_parallel_calls = false;
    }
    std::erase_if(specification.tools, [&](const CallableTool& tool) {
      return std::ranges::count(names, tool.name) == 0;
    });
    return choice.RejectUnsupportedFields();
  }

  absl::StatusOr<std::vector<std::string_view>> ReadAllowedTools(
      FieldReader& choice) {
    ASSIGN_OR_RETURN(FieldReader * details,
                     OpenDetails(choice, "allowed_tools"));
    ASSIGN_OR_RETURN(const json::value* mode, details->Require("mode"));
    RETURN_IF_ERROR(
        ReadMode(*mode, details->GetPath("mode"), R"("auto" or "required")"));
    ASSIGN_OR_RETURN(const json::value* list, details->Require("tools"));
    const std::string path = details->GetPath("tools");
    if (!list->is_array() || list->get_array().empty() ||
        list->get_array().size() > kMaxToolCount) {
      return MakeValueError(
          path, fmt::format("an array of 1 to {} tools", kMaxToolCount), *list);
    }
    std::vector<std::string_view> names;
    for (const json::value& element : list->get_array()) {
      ASSIGN_OR_RETURN(FieldReader tool,
                       FieldReader::Open(
                           element, fmt::format("{}[{}]", path, names.size())));
      ASSIGN_OR_RETURN(names.emplace_back(), ReadToolName(tool));
    }
    return names;
  }

  absl::StatusOr<std::string_view> ReadToolName(FieldReader& tool) {
    ASSIGN_OR_RETURN(FieldReader * function, OpenFunction(tool));
    ASSIGN_OR_RETURN(const std::string_view name,
                     function->RequireString("name"));
    const std::vector<CallableTool>& tools = result_.specification.tools;
    if (std::ranges::count(tools, name, &CallableTool::name) > 0) return name;
    return MakeValueError(function->GetPath("name"), "the name of one of tools",
                          json::string(name));
  }

  const ResponseOptions options_;
  ConstraintFields result_;
  json::object echo_;
  json::array echoed_tools_;
  std::deque<FieldReader> nested_readers_;
  size_t schema_text_size_ = 0;
};

}  // namespace

absl::StatusOr<ConstraintFields> ReadConstraintFields(
    FieldReader& fields, const ResponseOptions& options) {
  ConstraintReader reader(options);
  RETURN_IF_ERROR(reader.ReadFormat(fields));
  RETURN_IF_ERROR(reader.ReadTools(fields));
  return reader.TakeResult();
}

absl::StatusOr<std::shared_ptr<const Grammar>> CompileGrammar(
    const OutputSpecification& specification, const Tokenizer& tokenizer) {
  OutputConventions conventions{.end_token = tokenizer.eos_token(),
                                .bounds = tokenizer.output_bounds()};
  if (const ToolFormat* format = tokenizer.tool_format())
    conventions.tool_call_syntax = format->call_syntax;
  return CompileOutputGrammar(specification, conventions);
}

}  // namespace moeserve
