add_module(admin DEPENDS cluster ledger absl::time)
