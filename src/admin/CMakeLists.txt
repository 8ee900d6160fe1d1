add_module(admin DEPENDS ledger absl::time)
