add_module(admin DEPENDS cluster ledger supervisor absl::time)
