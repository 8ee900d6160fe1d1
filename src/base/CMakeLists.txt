add_module(base DEPENDS
  absl::any_invocable absl::cleanup absl::flat_hash_map absl::flat_hash_set
  absl::function_ref absl::status absl::statusor absl::str_format absl::strings
  absl::cord absl::inlined_vector OpenSSL::Crypto spdlog::spdlog Threads::Threads)
